"""Query parameters: the options of the method, and the filters of the run list."""

import json
import re
import reprlib
from typing import Annotated, Literal

import msgspec

from forkline.analysis.analysis_schema import AnalysisOptions
from forkline.errors import InvalidRequestError
from forkline.gates.gate_schema import GateOptions, split_gate_arguments
from forkline.importers.model.json_values import build_object
from forkline.request_validation import build_pooling_options, build_run_filter, convert_document
from forkline.schema import RUN_ID_PATTERN, PoolingOptions, RunFilter, RunOrder, RunState


class PoolingQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Options that replace the run's own for one read."""

    confidence: float | None = None
    fixed_kinds: str | None = None  # a JSON array, or comma-separated
    score_range: str | None = None  # JSON
    cluster_by: str | None = None
    branch_depth: int | None = None
    metric: str | None = None
    missing_score: str | None = None  # unknown, random, a number, or a JSON object by metric
    max_missing_share: float | None = None
    repeats: str | None = None
    stratify_by: str | None = None
    stratum_weights: str | None = None  # JSON
    weight_by: str | None = None
    precisions: str | None = None
    where: tuple[str, ...] = ()  # each is NAME=VALUE or a JSON object

    def parse_overrides(self) -> dict[str, object]:
        """Return the fields of `PoolingOptions`, which are None where the query has no value."""
        overrides = {name: getattr(self, name, None) for name in PoolingOptions.__struct_fields__}
        if kinds := self.fixed_kinds:
            is_json = kinds.startswith("[")
            overrides["fixed_kinds"] = (
                _parse_json("fixed_kinds", kinds) if is_json else kinds.split(",")
            )
        for name in "score_range", "stratum_weights":
            if text := getattr(self, name):
                overrides[name] = _parse_json(name, text)
        if self.missing_score and not self.missing_score.isalpha():
            overrides["missing_score"] = _parse_json("missing_score", self.missing_score)
        return overrides | {"where": _parse_assignments("where", self.where)}


class ResultQuery(PoolingQuery, frozen=True):
    include: Literal["record_ids"] | None = None


class ComparisonQuery(PoolingQuery, frozen=True):
    changed_test_offset: int | None = None
    changed_test_limit: int | None = None


class _GateQuery(ComparisonQuery, frozen=True):
    def parse_gate(self) -> GateOptions:
        """Return the validated bounds and declarations."""
        return split_gate_arguments(msgspec.structs.asdict(self))[0]


def _add_fields(
    name: str, base: type[msgspec.Struct], options: type[msgspec.Struct]
) -> type[msgspec.Struct]:
    """Return a subclass of `base` that also has the fields of `options`.

    They are copied, because a msgspec struct can have only one base class with fields.
    """
    fields = [(field.name, field.type, field.default) for field in msgspec.structs.fields(options)]
    return msgspec.defstruct(name, fields, bases=(base,), frozen=True, forbid_unknown_fields=True)


GateQuery = _add_fields("GateQuery", _GateQuery, GateOptions)


class ExportQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    raw: bool = False  # omits the marks of an open or incomplete run
    for_gate: bool = False  # may use `RESERVED_GATE_EXPORTS`


class RunListQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    state: RunState | None = None
    label: tuple[str, ...] = ()  # each is NAME=VALUE or a JSON object
    prefix: str | None = None
    created_after: str | None = None
    created_before: str | None = None
    order: RunOrder = "id"
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 100
    cursor: Annotated[str, msgspec.Meta(max_length=256)] | None = None

    def parse_filter(self) -> RunFilter:
        """Return the parameters that are the same on every page."""
        return _parse_filter(self, self.label)


class _AnalysisQuery(PoolingQuery, frozen=True):
    runs: str | None = None  # comma-separated run IDs, in place of the filters below
    label: tuple[str, ...] = ()
    prefix: str | None = None
    created_after: str | None = None
    created_before: str | None = None

    def parse_run_ids(self) -> list[str]:
        """Return the validated `runs`."""
        run_ids = self.runs.split(",") if self.runs else []
        for run_id in run_ids:
            if not re.fullmatch(RUN_ID_PATTERN, run_id):
                raise _build_error("runs", run_id, f"each run ID must match {RUN_ID_PATTERN}")
        return run_ids

    def parse_filter(self) -> RunFilter:
        return _parse_filter(self, self.label)

    def parse_options(self) -> tuple[AnalysisOptions, dict[str, object]]:
        """Return the validated options of the analysis, and those of `parse_overrides`."""
        build_pooling_options(**(overrides := self.parse_overrides()))
        fields = {name: getattr(self, name) for name in AnalysisOptions.__struct_fields__}
        return convert_document(fields, AnalysisOptions), overrides


RankQuery = _add_fields("RankQuery", _AnalysisQuery, AnalysisOptions)
TrendQuery = msgspec.defstruct(
    "TrendQuery", [("order_by", str | None, None)], bases=(RankQuery,), frozen=True
)


def _parse_filter(query: msgspec.Struct, labels: tuple[str, ...]) -> RunFilter:
    fields = {name: getattr(query, name, None) for name in RunFilter.__struct_fields__}
    return build_run_filter(**fields | {"labels": _parse_assignments("label", labels)})


def _parse_assignments(field: str, texts: tuple[str, ...]) -> dict[str, object]:
    assignments: dict[str, object] = {}
    for text in texts:
        name, separator, value = text.partition("=")
        values = _parse_json(field, text) if text.startswith("{") else {name: value}
        if not isinstance(values, dict) or not (separator or text.startswith("{")):
            raise _build_error(field, text, "expected NAME=VALUE or a JSON object")
        for name, value in values.items():
            if assignments.setdefault(name, value) != value:
                raise _build_error(field, text, f"{name!r} is also given as {assignments[name]!r}")
    return assignments


def _parse_json(field: str, text: str) -> object:
    try:
        value = json.loads(text, object_pairs_hook=build_object)
    except (ValueError, RecursionError) as error:
        raise _build_error(field, text, f"malformed JSON: {error}") from None
    if value is None:
        raise _build_error(field, text, "it needs a value")
    return value


def _build_error(field: str, text: str, reason: str) -> InvalidRequestError:
    return InvalidRequestError(f"invalid {field}={reprlib.repr(text)}: {reason}", field=field)
