"""The scores of an exported record, in the order of a table's rows."""

from collections.abc import Iterator
from itertools import chain, filterfalse, repeat
from typing import Any

import msgspec

from forkline.records.record_layout import DEFAULT_METRIC


class ScoredFields(msgspec.Struct):
    """The fields of an exported record that a table holds."""

    worker_id: str
    lineage: list[str] = []
    trial: str | None = None
    retry: int = 0
    scores: dict[str, Any] = {}
    tags: dict[str, dict[str, str]] = {}
    metadata: dict[str, Any] = {}
    evidence: dict[str, list[str]] | list[str] = {}


decode_scored_fields = msgspec.json.Decoder(ScoredFields).decode


def _repeat_cells(cells: list[Any], groups: list[Any]) -> list[Any]:
    return list(chain.from_iterable(map(repeat, cells, map(len, groups))))


def _list_cells(record: ScoredFields) -> tuple[list[str], list[str], list[Any]]:
    """Return the test ID, the metric and the score or list of each cell of a scored record."""
    # A test that is only evidence has a missing score, in any metric of its record.
    first = next(iter(record.scores.values()))
    missing: Any = {min(first): None} if isinstance(first, dict) else None
    named = record.evidence.get("test_case", []) if isinstance(record.evidence, dict) else []
    scores = record.scores | dict.fromkeys(filterfalse(record.scores.__contains__, named), missing)
    test_ids, values = list(scores), list(scores.values())
    if dict not in set(map(type, values)):
        return test_ids, [DEFAULT_METRIC] * len(values), values
    values = [value if isinstance(value, dict) else {DEFAULT_METRIC: value} for value in values]
    items = list(chain.from_iterable(map(dict.values, values)))
    return _repeat_cells(test_ids, values), list(chain.from_iterable(values)), items


def iterate_repeats(record: ScoredFields) -> Iterator[tuple[str, str, list[Any]]]:
    """Yield each test ID and metric of a record that has scores, with the score of each row."""
    for test_id, metric, item in zip(*_list_cells(record), strict=True):
        yield test_id, metric, item if isinstance(item, list) else [item]


def list_row_columns(record: ScoredFields) -> tuple[list[str], list[str], list[int], list[Any]]:
    """Return the test ID, the metric, the repeat and the score of each row of a scored record."""
    test_ids, metrics, items = _list_cells(record)
    if list not in set(map(type, items)):
        return test_ids, metrics, [0] * len(items), items
    lists = [item if isinstance(item, list) else [item] for item in items]
    repeats = list(chain.from_iterable(map(range, map(len, lists))))
    scores = list(chain.from_iterable(lists))
    return _repeat_cells(test_ids, lists), _repeat_cells(metrics, lists), repeats, scores
