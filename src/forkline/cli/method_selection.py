"""The flags that choose the options of the statistical method."""

import dataclasses
import json
import re
import shlex
from collections.abc import Callable
from typing import TYPE_CHECKING, Annotated, Any

import typer

from forkline.cli.options import Confidence, FixedKinds, parse_assignments
from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    pass

_NUMBER_PAIR = re.compile(r"(.+=)?[-+]?[\d.]+(e[-+]?\d+)?,[-+]?[\d.]+(e[-+]?\d+)?")


def _parse_bounds(text: str) -> tuple[float, float]:
    try:
        lowest, highest = map(float, re.split(r"\s*[,:]\s*|\s+", text.strip(" []")))
    except ValueError:
        raise InvalidRequestError(
            f"--score-range must be LOWEST,HIGHEST or METRIC=LOWEST,HIGHEST, got {text!r}"
        ) from None
    return lowest, highest


def join_range_arguments(arguments: list[str]) -> list[str]:
    """Return `arguments` with `--score-range 0 1` as `--score-range 0,1`."""
    joined: list[str] = []
    for argument in arguments:
        if joined[-2:-1] == ["--score-range"] and _NUMBER_PAIR.fullmatch(
            pair := f"{joined[-1]},{argument}"
        ):
            joined[-1] = pair
        else:
            joined.append(argument)
    return joined


@dataclasses.dataclass(frozen=True)
class MethodSelection:
    """The options of the statistical method. They override what a run or a log declares."""

    confidence: Confidence = None
    fixed_kinds: FixedKinds = None
    metric: Annotated[str | None, typer.Option(help="The metric of the estimate.")] = None
    score_range: Annotated[
        list[str] | None,
        typer.Option(
            metavar="[METRIC=]LOW,HIGH",
            help="The lowest and highest possible score. Repeatable by metric.",
        ),
    ] = None
    cluster_by: Annotated[
        str | None, typer.Option(metavar="TAG", help="The tag whose tests are correlated, or none.")
    ] = None
    branch_depth: Annotated[
        int | None,
        typer.Option(min=0, help="Lineage depth of the replicates. Default: the first fork."),
    ] = None
    missing_score: Annotated[
        list[str] | None,
        typer.Option(
            metavar="[METRIC=]VALUE",
            help="What a null score means: unknown (default), random, or a number such as 0. "
            "Repeatable by metric.",
        ),
    ] = None
    max_missing_share: Annotated[
        float | None,
        typer.Option(help="The largest share of nulls that counts as random. Default: 0.1."),
    ] = None
    repeats: Annotated[
        str | None,
        typer.Option(
            metavar="unknown|planned",
            help="planned: unequal numbers of repeats were decided in advance.",
        ),
    ] = None
    stratify_by: Annotated[
        str | None, typer.Option(metavar="TAG", help="Weigh the values of this tag equally.")
    ] = None
    stratum_weights: Annotated[
        list[str] | None,
        typer.Option(
            metavar="VALUE=WEIGHT",
            help="The weight of a value of --stratify-by. Repeatable, or comma-separated.",
        ),
    ] = None
    weight_by: Annotated[
        str | None, typer.Option(metavar="TAG", help="The tag or column with each test's weight.")
    ] = None
    precisions: Annotated[
        str | None,
        typer.Option(
            metavar="unknown|independent",
            help="independent: the variance of a worker's mean is unrelated to its expected score.",
        ),
    ] = None

    def build_arguments(self, where: list[str] | None = None) -> dict[str, Any]:
        """Return the options that were given, as validated keyword arguments of `pool`."""
        from forkline.request_validation import build_pooling_options

        arguments = dataclasses.asdict(self) | {
            "fixed_kinds": self.fixed_kinds and tuple(sorted(set(map(str, self.fixed_kinds)))),
            "score_range": _parse_by_name("--score-range", self.score_range, _parse_bounds),
            "missing_score": _parse_by_name(
                "--missing-score", _split_assignments(self.missing_score), _parse_number
            ),
            "stratum_weights": _parse_by_name(
                "--stratum-weights", _split_assignments(self.stratum_weights), _parse_number
            ),
            "where": parse_assignments("--where", where) or None,
        }
        build_pooling_options(**arguments)
        return {name: value for name, value in arguments.items() if value not in (None, [])}


def _parse_by_name(option: str, texts: list[str] | None, parse: Callable[[str], object]) -> object:
    """Return the one value of `option`, or its values of the form NAME=VALUE as a dict."""
    if texts and len(texts) == 1 and "=" not in texts[0]:
        return parse(texts[0])
    return {name: parse(text) for name, text in parse_assignments(option, texts).items()} or None


def _split_assignments(texts: list[str] | None) -> list[str]:
    """Return `a=1,b=2` and its JSON form as `a=1` and `b=2`. A name may hold a comma."""
    assignments = []
    for text in texts or ():
        try:
            assignments += [f"{name}={value}" for name, value in json.loads(text).items()]
        except (ValueError, AttributeError):  # not a JSON object
            assignments += re.findall(r"([^=]*=[^,]*|[^=]+),?\s*", text) or [text]
    return assignments


def _parse_number(text: str) -> float | str:
    """Return `text` itself if it is no number, so that validation names the field."""
    try:
        return float(text)
    except ValueError:
        return text


def format_method_options(arguments: dict[str, Any]) -> list[str]:
    """Return the options that give `pool` the keyword `arguments`, quoted for a shell."""
    from forkline.schema import DEFAULT_CONFIDENCE

    options = []
    for name, value in arguments.items():
        texts = [] if (name, value) == ("confidence", DEFAULT_CONFIDENCE) else [str(value)]
        if name == "fixed_kinds":
            name, texts = "fixed_kind", list(value)
        elif name == "score_range":
            ranges = value.items() if isinstance(value, dict) else [(None, value)]
            texts = [f"{f'{key}=' if key else ''}{low!r},{high!r}" for key, (low, high) in ranges]
        elif isinstance(value, dict):
            texts = [f"{key}={item}" for key, item in value.items()]
        options += [f"--{name.replace('_', '-')} {shlex.quote(text)}" for text in texts]
    return options
