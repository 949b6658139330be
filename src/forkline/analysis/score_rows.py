"""The scores of an exported record, in the order of a table's rows."""

from collections.abc import Iterator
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


def iterate_repeats(record: ScoredFields) -> Iterator[tuple[str, str, list[Any]]]:
    """Yield each test ID and metric of a record that has scores, with the score of each row."""
    # A test that is only evidence has a missing score, in any metric of its record.
    first = next(iter(record.scores.values()))
    missing = {min(first): None} if isinstance(first, dict) else None
    named = record.evidence.get("test_case", []) if isinstance(record.evidence, dict) else []
    unscored = {test_id: missing for test_id in named if test_id not in record.scores}
    for test_id, value in (record.scores | unscored).items():
        for metric, item in (value if isinstance(value, dict) else {DEFAULT_METRIC: value}).items():
            yield test_id, metric, item if isinstance(item, list) else [item]
