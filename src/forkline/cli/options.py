"""Options that several commands share.

Command modules are loaded for `--help`, so they import the client, Rich and NumPy in functions.
"""

import dataclasses
import functools
import inspect
import math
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


CONNECT_TIMEOUT_SECONDS = 2.0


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
