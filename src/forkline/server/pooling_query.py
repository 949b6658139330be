"""The options of the method as query parameters."""

import json
import reprlib
from typing import Literal

import msgspec

from forkline.errors import InvalidRequestError


class PoolingQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Options that replace the run's own for one read."""

    confidence: float | None = None
    fixed_kinds: str | None = None  # a JSON array, or comma-separated
    score_range: str | None = None  # JSON
    cluster_by: str | None = None
    branch_depth: int | None = None
    metric: str | None = None
    where: tuple[str, ...] = ()  # each is NAME=VALUE or a JSON object

    def parse_overrides(self) -> dict[str, object]:
        """Return the fields of `PoolingOptions`, which are None where the query has no value."""
        overrides = {name: getattr(self, name) for name in PoolingQuery.__struct_fields__}
        if kinds := self.fixed_kinds:
            is_json = kinds.startswith("[")
            overrides["fixed_kinds"] = (
                _parse_json("fixed_kinds", kinds) if is_json else kinds.split(",")
            )
        if self.score_range:
            overrides["score_range"] = _parse_json("score_range", self.score_range)
        return overrides | {"where": _parse_where(self.where)}


class ResultQuery(PoolingQuery, frozen=True):
    include: Literal["record_ids"] | None = None


def _parse_where(texts: tuple[str, ...]) -> dict[str, object]:
    where: dict[str, object] = {}
    for text in texts:
        name, separator, value = text.partition("=")
        tags = _parse_json("where", text) if text.startswith("{") else {name: value}
        if not isinstance(tags, dict) or not (separator or text.startswith("{")):
            raise _build_error("where", text, "expected NAME=VALUE or a JSON object")
        for name, value in tags.items():
            if where.setdefault(name, value) != value:
                raise _build_error("where", text, f"{name!r} is also given as {where[name]!r}")
    return where


def _parse_json(field: str, text: str) -> object:
    try:
        return json.loads(text)
    except (ValueError, RecursionError) as error:
        raise _build_error(field, text, f"malformed JSON: {error}") from None


def _build_error(field: str, text: str, reason: str) -> InvalidRequestError:
    return InvalidRequestError(f"invalid {field}={reprlib.repr(text)}: {reason}", field=field)
