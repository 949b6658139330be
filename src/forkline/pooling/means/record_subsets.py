"""Runs the method on some of a run's records, as if the others had never been submitted."""

from dataclasses import dataclass, fields, replace
from functools import cached_property
from typing import Any, TypeVar

import numpy as np
from msgspec import structs

from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.queries.evidence_queries import (
    DistinctQuery,
    OverlapQuery,
    OwnerQuery,
    Query,
    RecordColumns,
    Rounds,
)
from forkline.pooling.queries.holder_queries import (
    HolderRangeQuery,
    LargestSetsQuery,
    SetMembersQuery,
)

T = TypeVar("T")

_NUMBERED_COLUMNS = ("worker_indexes", "evidence_set_indexes", "test_set_indexes")


def renumber_indexes(indexes: Integers) -> Integers:
    """Return the non-negative `indexes`, numbered from 0 without gaps in the same order."""
    numbers: Integers = (np.cumsum(np.bincount(indexes) > 0) - 1)[indexes]
    return numbers


@dataclass(frozen=True)
class RecordSubset:
    """The ascending `rows` of `source`."""

    source: RecordColumns
    rows: Integers

    @cached_property
    def columns(self) -> RecordColumns:
        """The columns of `rows`. The fork tree and `metrics` remain those of `source`."""
        source, rows = self.source, self.rows
        if len(rows) == len(source.estimates):
            return source
        values: dict[str, Any] = {
            field.name: column[rows]
            for field in fields(source)
            if isinstance(column := getattr(source, field.name), np.ndarray)
            and column is not source.node_parents
        }
        values |= {name: renumber_indexes(values[name]) for name in _NUMBERED_COLUMNS}
        view_sizes = {view: sizes[rows] for view, sizes in source.view_sizes.items()}
        return replace(source, view_sizes=view_sizes, **values)

    def route_queries(self, rounds: Rounds[T]) -> Rounds[T]:
        """Answer `rounds`, whose queries refer to `columns`, by queries that refer to `source`."""
        if self.columns is self.source:
            return (yield from rounds)
        try:
            queries = next(rounds)
            while True:
                answers = yield list(map(self._expand_query, queries))
                queries = rounds.send(list(map(self._restrict_answer, queries, answers)))
        except StopIteration as stop:
            value: T = stop.value
            return value

    def _expand_column(self, column: Integers, omitted_value: int) -> Integers:
        expanded = np.full((*column.shape[:-1], len(self.source.estimates)), omitted_value)
        expanded[..., self.rows] = column
        return expanded

    def _expand_query(self, query: Query) -> Any:
        match query:
            case OverlapQuery(view, weights, groups):
                groups = None if groups is None else self._expand_column(groups, 0)
                return OverlapQuery(view, self._expand_column(weights, 0), groups)
            case DistinctQuery():
                return structs.replace(query, values=self._expand_column(query.values, -1))
            case OwnerQuery():
                return structs.replace(query, ranks=self._expand_column(query.ranks, -1))
            case HolderRangeQuery():
                return structs.replace(query, weights=self._expand_column(query.weights, -1))
            case LargestSetsQuery():
                hashes, sample = self._expand_column(query.hashes, 0), query.sample
                sample = None if sample is None else self._expand_column(sample, 0)
                return structs.replace(query, hashes=hashes, sample=sample)
        assert isinstance(query, SetMembersQuery)
        return structs.replace(query, sets=self._expand_query(query.sets))

    def _restrict_answer(self, query: Query, answer: Any) -> Any:
        if isinstance(query, OverlapQuery | HolderRangeQuery):
            return answer[:, self.rows]
        if isinstance(query, SetMembersQuery):
            sets, members = np.divmod(answer, len(self.source.estimates))
            return sets * len(self.rows) + np.searchsorted(self.rows, members)
        return answer
