"""`forkline token create`."""

import re
import time
from enum import StrEnum
from typing import Annotated

import typer

from forkline.cli.commands.node_command import SecretFile, load_secret
from forkline.cli.options import JsonFlag
from forkline.cli.views.output import print_outcome
from forkline.errors import InvalidRequestError

SECONDS_BY_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86400}


class Role(StrEnum):
    SUBMIT = "submit"
    READ = "read"
    OPERATE = "operate"
    ADMIN = "admin"


def print_token(
    role: Annotated[Role, typer.Option(help="operate: create, submit, read and seal.")],
    run_id: Annotated[
        str | None,
        typer.Option("--run", metavar="RUN", help="Confine it to a run."),
    ] = None,
    run_prefix: Annotated[
        str | None,
        typer.Option(metavar="PREFIX", help="Confine it to the runs whose ID starts with this."),
    ] = None,
    subject: Annotated[
        str | None, typer.Option(metavar="NAME", help="Its holder, for the log of changes.")
    ] = None,
    expires_in: Annotated[
        str | None, typer.Option(metavar="DURATION", help="Such as 90m, 12h or 7d. Default: never.")
    ] = None,
    secret_file: SecretFile = None,
    as_json: JsonFlag = False,
) -> None:
    """Print a token signed with the cluster's secret. This contacts no node.

    Without --secret-file, the secret is read from FORKLINE_SECRET.
    """
    from forkline.tokens import create_token

    secret = load_secret(secret_file)
    if not secret:
        raise InvalidRequestError("no secret: pass --secret-file or set FORKLINE_SECRET")
    expires_at = None if expires_in is None else round(time.time() + parse_duration(expires_in))
    token = create_token(
        secret, role.value, run_id, expires_at, run_prefix=run_prefix, subject=subject
    )
    document = {"token": token, "role": role.value, "run_id": run_id, "expires_at": expires_at}
    document |= {"run_prefix": run_prefix, "subject": subject}
    print_outcome(token, document, as_json)


def parse_duration(text: str) -> float:
    """Return the seconds in a duration such as "90m"."""
    match = re.fullmatch(r"([0-9]{1,9}(?:\.[0-9]+)?) ?([smhd])", text.strip())
    if not match or not float(match[1]):
        raise InvalidRequestError(
            f"--expires-in must be a positive number and a unit (s, m, h or d), got {text!r}"
        )
    return float(match[1]) * SECONDS_BY_UNIT[match[2]]
