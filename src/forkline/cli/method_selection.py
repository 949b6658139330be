"""The flags that choose the options of the statistical method."""

import dataclasses
import json
import re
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
            "score_range": _parse_by_name(
                "--score-range", list(map(_split_pair, self.score_range or ())), _parse_bounds
            ),
            "missing_score": _parse_numbers("--missing-score", self.missing_score),
            "stratum_weights": _parse_numbers("--stratum-weights", self.stratum_weights),
            "where": parse_assignments("--where", where) or None,
        }
        build_pooling_options(**arguments)
        return {name: value for name, value in arguments.items() if value not in (None, [])}


def _parse_by_name(
    option: str, pairs: list[tuple[str | None, str]], parse: Callable[[str], object]
) -> object:
    """Return the one unnamed value of `option`, or its named values as a dict."""
    if len(pairs) == 1 and pairs[0][0] is None:
        return parse(pairs[0][1])
    texts: dict[str, str] = {}
    for name, text in pairs:
        if not name:
            raise InvalidRequestError(f"{option} must have the form NAME=VALUE, got {text!r}")
        if texts.setdefault(name, text) != text:
            raise InvalidRequestError(f"{option} {name!r} is both {texts[name]!r} and {text!r}")
    return {name: parse(text) for name, text in texts.items()} or None


def _split_pair(text: str) -> tuple[str | None, str]:
    """Split NAME=VALUE. A name may hold an equals sign, and a value holds none."""
    name, _, value = text.rpartition("=")
    return (name, value) if name else (None, text)


def _parse_numbers(option: str, texts: list[str] | None) -> object:
    """Parse `1`, `a=1,b=2` or the JSON form of the latter. A name may hold a comma."""
    pairs: list[tuple[str | None, str]] = []
    for text in texts or ():
        try:
            pairs += [(name, str(value)) for name, value in json.loads(text).items()]
        except (ValueError, AttributeError):  # not a JSON object
            pairs += map(_split_pair, re.findall(r"([^=]*=[^,]*|[^=]+),?\s*", text) or [text])
    return _parse_by_name(option, pairs, _parse_number)


def _parse_number(text: str) -> float | str:
    """Return `text` itself if it is no number, so that validation names the field."""
    try:
        return float(text)
    except ValueError:
        return text
