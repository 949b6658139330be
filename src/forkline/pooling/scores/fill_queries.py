"""Queries about a run whose missing scores are filled in. `index/filled_scores.py` answers them."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np

from forkline.pooling.queries import (
    Integers,
    MergedQuery,
    Query,
    Rounds,
    SideQuery,
    map_queries,
    register_query_type,
)
from forkline.records.record_limits import MAX_REPEATS

MOMENT_SCALE = 2**40  # a record has fewer than 2**23 tests, so its sums fit in int64

T = TypeVar("T")


@register_query_type
@dataclass(frozen=True)
class Fill:
    """Every missing score of `metric` is `value`. With `is_indicator`, every other score is 0."""

    metric: str
    value: float
    is_indicator: bool = False
    max_repeat_count: int = MAX_REPEATS  # up to which a test is filled in


@register_query_type
@dataclass(frozen=True)
class FilledQuery(MergedQuery):
    """`query` with `fill` applied to its run, and `other_fill` to the other run of a comparison."""

    query: MergedQuery
    fill: Fill | None
    other_fill: Fill | None = None

    def merge_answers(self, answers: Sequence[Any]) -> Any:
        return self.query.merge_answers(answers)


class _SumQuery(MergedQuery):
    def merge_answers(self, answers: Sequence[Integers]) -> Any:
        return np.sum(answers, axis=0)


@register_query_type
@dataclass(frozen=True)
class MissingCountsQuery(_SumQuery):
    """Within a `FilledQuery`: the missing scores of a slice, and its tests without any score.

    Then follow the sums of 1, a and a**2 over each record's scored tests in the slice, where a is
    the test's number of attempts in that record, null ones included.
    """

    where: dict[str, str]


@register_query_type
@dataclass(frozen=True)
class RecordMomentsQuery(_SumQuery):
    """Within a `FilledQuery`: each record's sums of x and x**2, and its number of scores.

    x is (a test's mean in the record - `lowest`) / `unit`. The sums are times MOMENT_SCALE.
    """

    lowest: float
    unit: float


def apply_fills(fills: Sequence[Fill | None], rounds: Rounds[T]) -> Rounds[T]:
    """Run `rounds` with one of `fills` applied to each run."""

    def apply_fill(query: Query, side: int = 0) -> Query:
        if isinstance(query, SideQuery):
            return SideQuery(query.side, apply_fill(query.query, query.side))
        other_fill = fills[1 - side] if len(fills) > 1 else None
        return (
            FilledQuery(query, fills[side], other_fill) if isinstance(query, MergedQuery) else query
        )

    return map_queries(apply_fill, rounds)
