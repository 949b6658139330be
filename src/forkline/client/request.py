"""Requests of the HTTP API as values. All are idempotent, so they can be repeated and hedged."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from urllib.parse import urlencode

import msgspec

from forkline.documents import build_pooling_options
from forkline.errors import InvalidRequestError
from forkline.schema import RUN_ID_PATTERN


@dataclass(frozen=True)
class Request:
    """`run_id` selects the preferred nodes. `is_long` marks a request that waits for a reduce."""

    method: str
    path: str
    body: bytes = b""
    content_type: str = "application/json"
    run_id: str | None = None
    is_long: bool = False
    is_streamed: bool = False


def build_run_path(run_id: str, suffix: str = "") -> str:
    """Return the path of a run. The characters of a valid `run_id` need no escaping."""
    if not (isinstance(run_id, str) and re.fullmatch(RUN_ID_PATTERN, run_id)):
        raise InvalidRequestError(
            "run_id must be 1 to 200 letters, digits or any of '._:@+=-', and start with a letter "
            f"or digit, got {run_id!r}"
        )
    return f"/v1/runs/{run_id}{suffix}"


def build_options_query(options: Mapping[str, object], **parameters: str | None) -> str:
    """Return the query string of `parameters` and of those `PoolingOptions` that are not None."""
    validated = build_pooling_options(**options)
    values = {name: getattr(validated, name) for name in options if options[name] is not None}
    texts = {
        name: value if isinstance(value, str) else msgspec.json.encode(value).decode()
        for name, value in values.items()
    }
    return build_query(**texts, **parameters)


def build_query(**parameters: str | int | None) -> str:
    """Return the query string of the parameters that are not None."""
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return query and f"?{query}"
