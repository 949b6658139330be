"""Validation of `scores` and `tags`. Every error names the field, the test case and the value."""

import math
from collections.abc import Collection, Container, Iterator, Mapping, Sequence
from itertools import chain
from typing import Any, NamedTuple

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.records import record_limits, validation
from forkline.records.identifiers import resolve_ids
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.score_columns import ScoreColumn
from forkline.records.validation import build_field_error, check_limit, format_value


class ValidScores(NamedTuple):
    """The scores of a record by key. `names` has every key, with None for a SHA-256 digest."""

    names: dict[bytes, str | None]
    scores_by_metric: dict[str, dict[bytes, Sequence[float]]]


def validate_score(field: str, score: Any) -> float:
    """Return a number or a bool as a finite float."""
    # `item` converts a NumPy scalar, without importing NumPy.
    value = score.item() if getattr(score, "ndim", None) == 0 else score
    return float(value) if isinstance(value, bool) else validation.validate_estimate(value, field)


def _validate_attempt(field: str, score: Any) -> float:
    """Return `validate_score`, or NaN for the null of an attempt that errored."""
    return math.nan if score is None else validate_score(field, score)


def _resolve_tests(field: str, values: object) -> dict[bytes, str | None]:
    """Return the name of each test case of `scores` or `tags` by key, in the order of `values`."""
    if not isinstance(values, dict | Mapping):
        raise build_field_error(field, "an object by test case ID", values)
    check_limit(field, len(values), record_limits.MAX_IDS_PER_RECORD, "test cases")
    validation.check_distinct_names(values, field + "['{}']")
    pairs = resolve_test_cases(field, list(values))
    names = dict(pairs)
    if len(names) < len(pairs):
        ids_by_key: dict[bytes, str] = {}
        for test_case, (key, _) in zip(values, pairs, strict=True):
            if key in ids_by_key:
                first, second = (_name_test(field, id_) for id_ in (ids_by_key[key], test_case))
                raise InvalidRecordError(f"{first} and {second} are one test case", field=second)
            ids_by_key[key] = test_case
    return names


def resolve_test_cases(field: str, ids: list[Any]) -> list[tuple[bytes, str | None]]:
    """Validate the keys of `scores` or `tags`, and return the key and the name of each."""
    if not validation.are_plain_names(ids):
        ids = [validation.validate_name(f"a key of {field}", id_) for id_ in ids]
    return resolve_ids(ids)


def _name_test(field: str, test_case: str) -> str:
    return f"{field}[{str(test_case)!r}]"


def _convert_plain_scores(values: Collection[Any]) -> list[float] | None:
    """Return `validate_score` of each of `values`, or None unless all are plainly valid."""
    if not {bool, int, float}.issuperset(map(type, values)):
        return None
    try:
        is_valid = (
            sum(map(abs, values)) <= record_limits.MAX_ESTIMATE_MAGNITUDE / 2
        )  # False for NaN
    except OverflowError:
        return None
    return [value + 0.0 for value in values] if is_valid else None


def _iterate_members(field: str, members: Mapping[Any, Any]) -> Iterator[tuple[str, str, Any]]:
    """Yield the field name, the normalized name and the value of each metric or tag of a test."""
    validation.check_distinct_names(members, field + ".{}")
    names = set()
    for given_name, value in members.items():
        name = validation.validate_name(f"a key of {field}", given_name)
        member_field = f"{field}.{name}"
        if name in names:
            raise InvalidRecordError(f"{member_field} occurs more than once", field=member_field)
        names.add(name)
        yield member_field, name, value


def _validate_repeats(field: str, value: Any) -> Sequence[float]:
    if not validation.is_list_like(value) or getattr(value, "ndim", None) == 0:
        return (_validate_attempt(field, value),)
    if not len(value):
        raise build_field_error(field, "non-empty", value)
    check_limit(field, len(value), record_limits.MAX_REPEATS, "repeats")
    return _convert_plain_scores(value) or [
        _validate_attempt(f"{field}[{index}]", score) for index, score in enumerate(value)
    ]


def validate_scores(scores: Any) -> ValidScores:
    """Return the scores of the field `scores`."""
    result = ValidScores(_resolve_tests("scores", scores), {})
    if values := _convert_plain_scores(scores.values()):
        result.scores_by_metric[DEFAULT_METRIC] = dict(zip(result.names, zip(values), strict=True))
        return result
    score_count = 0
    for key, (test_case, value) in zip(result.names, scores.items(), strict=True):
        field = _name_test("scores", test_case)
        if not isinstance(value, dict | Mapping):
            members = iter([(field, DEFAULT_METRIC, value)])
        elif value:
            members = _iterate_members(field, value)
        else:
            raise build_field_error(field, "non-empty", value)
        for metric_field, metric, metric_value in members:
            repeats = _validate_repeats(metric_field, metric_value)
            result.scores_by_metric.setdefault(metric, {})[key] = repeats
            score_count += len(repeats)
            metric_count = len(result.scores_by_metric)
            _check_total(
                metric_field, metric_count, record_limits.MAX_METRICS_PER_RECORD, "metrics"
            )
            _check_total(metric_field, score_count, record_limits.MAX_SCORES_PER_RECORD, "scores")
    if not result.names:
        raise build_field_error("scores", "non-empty", scores)
    return result


def _check_total(field: str, count: int, limit: int, unit: str) -> None:
    if count > limit:
        message = f"{field} brings the record to {count} {unit}; the limit is {limit}"
        raise LimitExceededError(message, field=field)


def validate_test_tags(field: str, members: object) -> dict[str, str]:
    """Return the tags of one test, with their names and values normalized."""
    if not isinstance(members, dict | Mapping):
        raise build_field_error(field, "an object of strings by tag name", members)
    check_limit(field, len(members), record_limits.MAX_TAG_NAMES_PER_RECORD, "tags")
    return {
        name: validation.validate_tag_value(tag_field, value)
        for tag_field, name, value in _iterate_members(field, members)
    }


def are_plain_tags(all_members: Collection[Any]) -> bool:
    """Return whether each of `all_members` is a dict whose names and values need no conversion."""
    return set(map(type, all_members)) == {dict} and validation.are_plain_names(
        [*chain(*all_members), *chain(*map(dict.values, all_members))]
    )


def validate_tags(tags: Any, scored_keys: Container[bytes]) -> dict[bytes, dict[str, str]]:
    """Return the non-empty tags of the field `tags` by key."""
    if tags is None:
        return {}
    keys = _resolve_tests("tags", tags)
    is_plain = are_plain_tags(tags.values())
    tags_by_key: dict[bytes, dict[str, str]] = {}
    tag_names: set[str] = set()
    tag_count = 0
    for key, (test_case, members) in zip(keys, tags.items(), strict=True):
        if key not in scored_keys:
            field = _name_test("tags", test_case)
            raise InvalidRecordError(f"{field} names a test case that scores lacks", field=field)
        if not is_plain:
            members = validate_test_tags(_name_test("tags", test_case), members)
        if members:
            tags_by_key[key] = members
        tag_names.update(members)
        tag_count += len(members)
        if (
            len(tag_names) > record_limits.MAX_TAG_NAMES_PER_RECORD
            or tag_count > record_limits.MAX_TAGS_PER_RECORD
        ):
            field = _name_test("tags", test_case)
            _check_total(field, len(tag_names), record_limits.MAX_TAG_NAMES_PER_RECORD, "tag names")
            _check_total(field, tag_count, record_limits.MAX_TAGS_PER_RECORD, "tags")
    return tags_by_key


def get_metric_range(score_range: Any, metric: str) -> tuple[float, float] | None:
    """Return the bounds that `score_range`, a pair or a mapping of pairs, declares for `metric`."""
    bounds = score_range.get(metric) if isinstance(score_range, Mapping) else score_range
    if bounds is None:
        return None
    if validation.is_list_like(bounds) and len(bounds) == 2:
        lowest, highest = (validation.validate_estimate(bound, "score_range") for bound in bounds)
        if lowest < highest:
            return lowest, highest
    raise build_field_error("score_range", "(lowest, highest) with lowest < highest", bounds)


def build_range_error(field: str, bounds: tuple[float, float], value: float) -> InvalidRecordError:
    """Return the error for a `value` of `field` outside `score_range`."""
    return build_field_error(field, f"within score_range {format_value(list(bounds))}", value)


def check_column_in_range(column: ScoreColumn, score_range: object, ids: Sequence[str]) -> None:
    """Raise `InvalidRecordError` for the first score of `column` outside `score_range`."""
    bounds = get_metric_range(score_range, column.metric)
    if bounds is None:
        return
    column = column.drop_nulls()
    if not column.values or bounds[0] <= min(column.values) <= max(column.values) <= bounds[1]:
        return
    suffix = "" if column.metric == DEFAULT_METRIC else f".{column.metric}"
    for index, repeats in column.iterate_repeats():
        for score in repeats:
            if not bounds[0] <= score <= bounds[1]:
                raise build_range_error(f"scores[{ids[index]!r}]{suffix}", bounds, score)
