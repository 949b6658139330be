"""Validation of `scores` and `tags`. Every error names the field, the test case and the value."""

from collections.abc import Container, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.records import limits, validation
from forkline.records.identifiers import resolve_id
from forkline.records.layout import DEFAULT_METRIC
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


def _iterate_tests(field: str, values: object) -> Iterator[tuple[str, bytes, str | None, Any]]:
    """Yield the field name, key, name and value of each test case of `scores` or `tags`."""
    if not isinstance(values, dict | Mapping):
        raise build_field_error(field, "an object by test case ID", values)
    check_limit(field, len(values), limits.MAX_IDS_PER_RECORD, "test cases")
    validation.check_distinct_names(values, field + "['{}']")
    ids_by_key: dict[bytes, str] = {}
    for test_case, value in values.items():
        key, name = resolve_id(validation.validate_name(f"a key of {field}", test_case))
        test_field = f"{field}[{str(test_case)!r}]"
        if key in ids_by_key:
            message = f"{test_field} and {field}[{ids_by_key[key]!r}] name the same test case"
            raise InvalidRecordError(message, field=test_field)
        ids_by_key[key] = test_case
        yield test_field, key, name, value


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
        return (validate_score(field, value),)
    if not len(value):
        raise build_field_error(field, "non-empty", value)
    check_limit(field, len(value), limits.MAX_REPEATS, "repeats")
    return [validate_score(f"{field}[{index}]", score) for index, score in enumerate(value)]


def validate_scores(scores: object) -> ValidScores:
    """Return the scores of the field `scores`."""
    result = ValidScores({}, {})
    score_count = 0
    for field, key, name, value in _iterate_tests("scores", scores):
        result.names[key] = name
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
            _check_total(metric_field, metric_count, limits.MAX_METRICS_PER_RECORD, "metrics")
            _check_total(metric_field, score_count, limits.MAX_SCORES_PER_RECORD, "scores")
    if not result.names:
        raise build_field_error("scores", "non-empty", scores)
    return result


def _check_total(field: str, count: int, limit: int, unit: str) -> None:
    if count > limit:
        message = f"{field} brings the record to {count} {unit}; the limit is {limit}"
        raise LimitExceededError(message, field=field)


def validate_tags(tags: object, scored_keys: Container[bytes]) -> dict[bytes, dict[str, str]]:
    """Return the non-empty tags of the field `tags` by key."""
    if tags is None:
        return {}
    tags_by_key: dict[bytes, dict[str, str]] = {}
    tag_names: set[str] = set()
    tag_count = 0
    for field, key, _, members in _iterate_tests("tags", tags):
        if key not in scored_keys:
            raise InvalidRecordError(f"{field} names a test case that scores lacks", field=field)
        if not isinstance(members, dict | Mapping):
            raise build_field_error(field, "an object of strings by tag name", members)
        for tag_field, name, value in _iterate_members(field, members):
            tags_by_key.setdefault(key, {})[name] = validation.validate_tag_value(tag_field, value)
            tag_names.add(name)
            tag_count += 1
            _check_total(tag_field, len(tag_names), limits.MAX_TAG_NAMES_PER_RECORD, "tag names")
            _check_total(tag_field, tag_count, limits.MAX_TAGS_PER_RECORD, "tags")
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
    if bounds is None or bounds[0] <= min(column.values) <= max(column.values) <= bounds[1]:
        return
    suffix = "" if column.metric == DEFAULT_METRIC else f".{column.metric}"
    for index, repeats in column.iterate_repeats():
        for score in repeats:
            if not bounds[0] <= score <= bounds[1]:
                raise build_range_error(f"scores[{ids[index]!r}]{suffix}", bounds, score)
