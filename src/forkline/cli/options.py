"""Options that several commands share.

Command modules are loaded for `--help`, so they import the client, Rich and NumPy in functions.
"""

import dataclasses
import functools
import inspect
import json
import math
import re
import shlex
import sys
from collections.abc import Callable
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    from forkline.client import Client
    from forkline.client.client_options import ClientArguments
    from forkline.importers import ImportOptions

CONNECT_TIMEOUT_SECONDS = 2.0
_NUMBER_PAIR = re.compile(r"(.+=)?[-+]?[\d.]+(e[-+]?\d+)?,[-+]?[\d.]+(e[-+]?\d+)?")


class EvidenceKind(StrEnum):
    TEST_CASE = "test_case"
    PROMPT = "prompt"
    OBSERVATION = "observation"
    BASE_MODEL = "base_model"


class MetadataOption(StrEnum):
    SQLITE = "sqlite"
    ETCD = "etcd"


def check_finite(value: float | None) -> float | None:
    """Reject NaN and infinity, which `float` parses."""
    if value is not None and not math.isfinite(value):
        raise typer.BadParameter(f"must be finite, got {value}")
    return value


def _check_confidence(value: float | None) -> float | None:
    if value is not None and not 0 < value < 1:
        raise typer.BadParameter(f"must be between 0 and 1, such as 0.95, got {value:g}")
    return value


RunId = Annotated[str, typer.Argument(metavar="RUN", help="The run ID.")]
JsonFlag = Annotated[bool, typer.Option("--json", help="Print JSON instead of tables.")]
MarkdownFlag = Annotated[
    bool, typer.Option("--markdown", help="Print Markdown for a pull request.")
]
YesFlag = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")]
AllowIncompleteFlag = Annotated[
    bool,
    typer.Option("--allow-incomplete", help="Accept missing workers, or a failed or partial log."),
]
Files = Annotated[
    list[Path],
    typer.Argument(
        metavar="FILE",
        help="Record files, eval logs, score tables or directories of them; - for stdin.",
    ),
]
Confidence = Annotated[
    float | None,
    typer.Option(callback=_check_confidence, help="Coverage of the interval. Default: 0.95."),
]
Where = Annotated[
    list[str] | None,
    typer.Option(metavar="TAG=VALUE", help="Use only the tests with this tag. Repeatable."),
]
Labels = Annotated[
    list[str] | None, typer.Option("--label", metavar="NAME=VALUE", help="Repeatable.")
]
FixedKinds = Annotated[
    list[EvidenceKind] | None,
    typer.Option("--fixed-kind", help="Evidence that the estimate is conditional on. Repeatable."),
]


@dataclasses.dataclass(frozen=True)
class ConnectionOptions:
    """How to reach the cluster."""

    url: Annotated[
        str,
        typer.Option(envvar="FORKLINE_URL", metavar="URL", help="Comma-separated node URLs."),
    ] = "http://127.0.0.1:7400"
    token: Annotated[
        str | None, typer.Option(envvar="FORKLINE_TOKEN", help="From `forkline token create`.")
    ] = None
    ca_file: Annotated[
        str | None,
        typer.Option(envvar="FORKLINE_CA_FILE", metavar="FILE", help="CA of the nodes (PEM)."),
    ] = None
    timeout: Annotated[
        float,
        typer.Option(
            envvar="FORKLINE_TIMEOUT",
            metavar="SECONDS",
            help="Deadline of a request; ten times this for a result, seal or export.",
        ),
    ] = 30.0

    def open_client(self) -> "Client":
        """Return a client that reports a wrong URL promptly."""
        from forkline.client import Client

        return Client(self.url, **self.build_client_arguments())

    def build_client_arguments(self) -> "ClientArguments":
        """Return the keyword arguments of a client."""
        return {
            "token": self.token,
            "ca_file": self.ca_file,
            "timeout_seconds": self.timeout,
            "reduce_timeout_seconds": 10 * self.timeout,
            "connect_timeout_seconds": CONNECT_TIMEOUT_SECONDS,
        }


def parse_assignments(option: str, texts: list[str] | None) -> dict[str, str]:
    """Return the values of a repeatable `option` of the form NAME=VALUE."""
    values: dict[str, str] = {}
    for text in texts or ():
        name, separator, value = text.partition("=")
        if not (name and separator):
            raise InvalidRequestError(f"{option} must have the form NAME=VALUE, got {text!r}")
        if values.setdefault(name, value) != value:
            raise InvalidRequestError(f"{option} {name!r} is both {values[name]!r} and {value!r}")
    return values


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


@dataclasses.dataclass(frozen=True)
class SideSelection:
    """Which model or run of a table each side of a comparison is."""

    where_a: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COLUMN=VALUE", help="Select the model or run of table A. Repeatable."
        ),
    ] = None
    where_b: Annotated[
        list[str] | None, typer.Option(metavar="COLUMN=VALUE", help="The same for B.")
    ] = None

    def parse_selectors(self) -> dict[int, dict[str, str]]:
        """Return the conditions of each side that has any, by its index."""
        pairs = enumerate([("--where-a", self.where_a), ("--where-b", self.where_b)])
        return {side: parse_assignments(option, texts) for side, (option, texts) in pairs if texts}


class IdentityOption(StrEnum):
    CONTENT = "content"
    NAME = "name"


def _build_column_option(option: str, help_text: str) -> Any:
    return typer.Option(option, metavar="NAME", help=f"Tables: {help_text}")


@dataclasses.dataclass(frozen=True)
class ImportSelection:
    """How to read eval logs and score tables."""

    scorer: Annotated[str | None, typer.Option(help="Inspect: the scorer to read.")] = None
    score_key: Annotated[
        str | None, typer.Option(help="Inspect: the key to read from a dictionary score.")
    ] = None
    reducer: Annotated[
        str | None, typer.Option(help="Inspect: the reducer of a sample's epochs.")
    ] = None
    filter: Annotated[str | None, typer.Option(help="lm-eval: the filter to read.")] = None
    score_values: Annotated[
        list[str] | None,
        typer.Option(
            "--score-value",
            metavar="LABEL=NUMBER",
            help="The score of a label; LABEL=skip if it marks no score. Repeatable.",
        ),
    ] = None
    test_id: Annotated[
        IdentityOption | None,
        typer.Option(help="Logs: identify a sample by its content (default), or its task and ID."),
    ] = None
    ignore_reported_score: Annotated[
        bool,
        typer.Option(
            "--ignore-reported-score",
            help="Pool the samples although the log reports another score.",
        ),
    ] = False
    allow_mixed_models: Annotated[
        bool, typer.Option("--allow-mixed-models", help="Pool the scores of different models.")
    ] = False
    allow_mixed_scoring: Annotated[
        bool,
        typer.Option(
            "--allow-mixed-scoring", help="Logs: task versions and scorer options may differ."
        ),
    ] = False
    test_columns: Annotated[
        list[str] | None, _build_column_option("--test-column", "the test ID. Repeatable.")
    ] = None
    score_columns: Annotated[
        list[str] | None, _build_column_option("--score-column", "a metric. Repeatable.")
    ] = None
    worker_column: Annotated[
        str | None, _build_column_option("--worker-column", "the worker ID.")
    ] = None
    lineage_columns: Annotated[
        list[str] | None,
        _build_column_option("--lineage-column", "the path from the root. Repeatable by level."),
    ] = None
    tag_columns: Annotated[
        list[str] | None, _build_column_option("--tag-column", "a tag of the test. Repeatable.")
    ] = None
    repeat_columns: Annotated[
        list[str] | None,
        _build_column_option(
            "--repeat-column",
            "the number or start time of a test's repeats, or :file or :row. Repeatable.",
        ),
    ] = None
    retry_column: Annotated[
        str | None,
        _build_column_option("--retry-column", "the number or start time of a repeat's retries."),
    ] = None
    no_summary_rows: Annotated[
        bool,
        typer.Option("--no-summary-rows", help="Tables: a row that resembles a total is a test."),
    ] = False

    def build_options(
        self,
        given_arguments: dict[str, Any],
        allow_incomplete: bool,
        run_arguments: dict[str, Any] | None = None,
    ) -> "ImportOptions":
        """Return the options of an import, from the method's options: the caller's and a run's."""
        from forkline.importers.model.import_options import ImportOptions, select_method_fields

        fields = dataclasses.asdict(self)
        fields["score_values"] = self._parse_score_values()
        fields["is_run_metric"] = "metric" not in given_arguments
        fields |= select_method_fields((run_arguments or {}) | given_arguments)
        given = {name: value for name, value in fields.items() if value is not None}
        return ImportOptions(**given, allow_incomplete=allow_incomplete)

    def _parse_score_values(self) -> dict[str, float | None]:
        values = {}
        for label, text in parse_assignments("--score-value", self.score_values).items():
            try:
                values[label] = None if text == "skip" else check_finite(float(text))
            except ValueError:
                message = f"--score-value {label!r} must be a number or skip, got {text!r}"
                raise InvalidRequestError(message) from None
        return values


def expand_option_groups(command: Callable[..., None]) -> Callable[..., None]:
    """Present each dataclass parameter of `command` to Typer as the options in its fields."""
    groups: dict[str, Any] = {}
    parameters: list[inspect.Parameter] = []
    for parameter in inspect.signature(command).parameters.values():
        if dataclasses.is_dataclass(parameter.annotation):
            groups[parameter.name] = parameter.annotation
        else:
            parameters.append(parameter)
    for group in groups.values():
        parameters += inspect.signature(group).parameters.values()

    @functools.wraps(command)
    def call(**arguments: Any) -> None:
        for name, group in groups.items():
            fields = dataclasses.fields(group)
            arguments[name] = group(**{field.name: arguments.pop(field.name) for field in fields})
        command(**arguments)

    parameters = [item.replace(kind=inspect.Parameter.KEYWORD_ONLY) for item in parameters]
    call.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    call.__annotations__ = {item.name: item.annotation for item in parameters}
    return call


def require_confirmation(question: str, is_confirmed: bool) -> None:
    """Ask `question` unless `is_confirmed`. Without a terminal, --yes is required."""
    if is_confirmed:
        return
    if not sys.stdin.isatty():
        raise InvalidRequestError(f"{question} Pass --yes to confirm")
    if not typer.confirm(question, err=True):
        raise InvalidRequestError("not confirmed; nothing was changed")
