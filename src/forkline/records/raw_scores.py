"""The forms of scores that `Record.from_scores` accepts: mappings, pandas objects and lists."""

import math
import numbers
import sys
from collections.abc import Iterable, Mapping, Sequence, Sized
from typing import Any, TypeAlias

from forkline.records import validation
from forkline.records.identifiers import resolve_id
from forkline.records.record_layout import DEFAULT_METRIC, TEST_CASE_MASK, UNSPECIFIED_KIND_MASK
from forkline.records.score_summary import summarize_scores
from forkline.records.score_validation import (
    build_range_error,
    get_metric_range,
    resolve_test_cases,
    validate_score,
)
from forkline.records.validation import build_field_error

RawScores: TypeAlias = Mapping[str, Any] | Iterable[float]
ScoreRange: TypeAlias = Sequence[float] | Mapping[str, Sequence[float]]


def convert_raw_scores(scores: Any, evidence: Any, score_range: object) -> dict[str, Any]:
    """Return the fields of a record that `scores` and `evidence` determine."""
    names_test_cases = evidence is not None and (
        not isinstance(evidence, Mapping) or "test_case" in evidence
    )
    if isinstance(scores, dict | Mapping):
        if names_test_cases:
            requirement = "an object of kinds other than test_case, because scores names the tests"
            raise build_field_error("evidence", requirement, evidence)
        return {"scores": _merge_repeats(scores.items()), "evidence": evidence}
    is_pandas = hasattr(scores, "index") and hasattr(scores, "to_dict")
    if is_pandas and (scores.ndim == 2 or not names_test_cases) and scores.index.dtype.kind in "iu":
        requirement = (
            "test case IDs as text; call set_index(COLUMN), or rename(index=str) if these numbers "
            "identify the same tests in every worker"
        )
        for label in scores.index[:1].tolist():
            raise build_field_error("the index of scores", requirement, label)
    if is_pandas and scores.ndim == 2:
        rows = zip(scores.index, scores.to_dict("records"), strict=True)
        return {"scores": _merge_repeats(rows), "evidence": evidence}
    if is_pandas and not names_test_cases:
        return {"scores": _merge_repeats(scores.items()), "evidence": evidence}
    # A mean keeps no index, so the evidence must name its tests.
    has_own_index = is_pandas and list(scores.index) != list(range(len(scores)))
    if (
        has_own_index
        and isinstance(evidence, Sized)
        and not isinstance(evidence, Mapping)
        and len(evidence) < len(set(scores.index))
    ):
        requirement = "an object of kinds other than test_case, or a list with each score's test"
        raise build_field_error("evidence", requirement, evidence)
    return _summarize_list(scores, evidence, get_metric_range(score_range, DEFAULT_METRIC))


def _replace_missing_values(value: Any, depth: int = 0) -> Any:
    """Return one test's scores with None for NaN and `pandas.NA`.

    Valid scores have at most two levels, metrics and repeats. Validation refuses deeper values.
    """
    if isinstance(value, int | float | numbers.Real):
        return None if value != value else value  # `math.isnan` overflows on a large integer.
    if getattr(value, "ndim", None) == 0:
        return _replace_missing_values(value.item(), depth)
    if depth == 0 and isinstance(value, Mapping):
        return {metric: _replace_missing_values(item, 1) for metric, item in value.items()}
    if depth < 2 and validation.is_list_like(value):
        return [_replace_missing_values(item, 2) for item in value]
    # A value can be `pandas.NA` only if the caller has imported pandas.
    return None if value is getattr(sys.modules.get("pandas"), "NA", None) else value


def _merge_repeats(pairs: Iterable[tuple[Any, Any]]) -> dict[str, Any]:
    """Return the scores by test case. The entries for one test case become its repeats."""
    entries = [(test_case, _replace_missing_values(value)) for test_case, value in pairs]
    resolved = resolve_test_cases("scores", [test_case for test_case, _ in entries])
    if len(dict(resolved)) == len(entries):
        return dict(entries)
    entries_by_key: dict[bytes, list[tuple[str, Any]]] = {}
    for (key, _), entry in zip(resolved, entries, strict=True):
        entries_by_key.setdefault(key, []).append(entry)
    return {
        entries[0][0]: entries[0][1] if len(entries) == 1 else _join_entries(entries)
        for entries in entries_by_key.values()
    }


def _join_entries(entries: list[tuple[str, Any]]) -> dict[str, list[Any]]:
    repeats_by_metric: dict[str, list[Any]] = {}
    for _, value in entries:
        members = value if isinstance(value, Mapping) else {DEFAULT_METRIC: value}
        for metric, repeats in members.items():
            joined = repeats_by_metric.setdefault(metric, [])
            joined.extend(repeats if validation.is_list_like(repeats) else [repeats])
    return repeats_by_metric


def _summarize_list(
    scores: object, evidence: Any, bounds: tuple[float, float] | None
) -> dict[str, Any]:
    if not isinstance(scores, Iterable) or isinstance(scores, str | bytes):
        raise build_field_error("scores", "a list or a mapping by test case ID", scores)
    values = [validate_score(f"scores[{index}]", score) for index, score in enumerate(scores)]
    for index, value in enumerate(values):
        if bounds and not bounds[0] <= value <= bounds[1]:
            raise build_range_error(f"scores[{index}]", bounds, value)
    if not values:
        raise build_field_error("scores", "non-empty", values)
    for field, mask, ids in validation.split_evidence(evidence):
        if mask in (TEST_CASE_MASK, UNSPECIFIED_KIND_MASK) and len(ids) == len(values):
            repeats_by_key: dict[bytes, list[float]] = {}
            for test_case, value in zip(validation.validate_names(field, ids), values, strict=True):
                repeats_by_key.setdefault(resolve_id(test_case)[0], []).append(value)
            values = [math.fsum(repeats) / len(repeats) for repeats in repeats_by_key.values()]
    summary = (*summarize_scores(values, bounds), evidence)
    return dict(zip(validation.DERIVED_FIELDS, summary, strict=True))
