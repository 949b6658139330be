"""The boundary between the statistical method and the evidence partitions.

The method sees per-record columns and asks for sums over evidence. It never sees evidence IDs.
Sums are integers that add across partitions, so neither the partition count nor the merge order
can change a result. Row i of every array is the record with the i-th smallest ID.

IDs whose kinds are all in `fixed_kinds` are dropped first, except from a record that has no other
ID. A view is a kind mask: in it, a record holds its IDs whose mask intersects the view, or all of
its IDs if none does.
"""

import functools
import math
import threading
from collections.abc import Callable, Generator, Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeAlias, TypeVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from forkline.pooling.index.copy_table import CopySet
from forkline.pooling.index.fork_tree import NodeNames
from forkline.pooling.index.metric_columns import MetricColumns
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.key_groups import find_first_rows
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.records.record_layout import ALL_KINDS_MASK
from forkline.records.set_digest import hash_sorted_ids

T = TypeVar("T")

_MAX_CACHED_WEIGHT = 1024  # A result of 64 metrics caches about 300.


class RoundsCache:
    """What the method has derived from one record set, for later reads of it. Thread-safe.

    A value is a function of the record set and its key, so no result depends on what is cached.
    No caller waits for another: rounds may be suspended or abandoned between any two queries.
    """

    def __init__(self) -> None:
        self._items: dict[Hashable, tuple[Any, int]] = {}
        self._weight, self._lock = 0, threading.Lock()

    def get(self, key: Hashable) -> Any:
        """Return the value of `key`, or None."""
        with self._lock:
            if item := self._items.pop(key, None):
                self._items[key] = item
        return item and item[0]

    def put(self, key: Hashable, value: T, weight: int = 1) -> T:
        """Store and return `value`. Evict the least recently used above _MAX_CACHED_WEIGHT."""
        with self._lock:
            self._weight += weight - self._items.pop(key, (None, 0))[1]
            self._items[key] = value, weight
            while self._weight > _MAX_CACHED_WEIGHT:
                self._weight -= self._items.pop(next(iter(self._items)))[1]
        return value

    def get_or_run(self, key: Hashable, rounds: "Rounds[T]", weight: int = 1) -> "Rounds[T]":
        """Return the value of `key`, or else run `rounds` and store theirs."""
        return self.get(key) or self.put(key, (yield from rounds), weight)


@dataclass(frozen=True)
class RecordColumns:
    """Distinct records in record ID order. No value depends on arrival order.

    Workers, trials, evidence sets and tree nodes are numbered by first appearance in that order.
    The fork tree holds every prefix of every path (lineage plus worker ID). Node 0 is the empty
    path, and a parent has a smaller index than its children.
    """

    record_ids: NDArray[np.uint8]  # (record_count, 32)
    estimates: Floats
    precisions: Floats
    sample_counts: Integers
    worker_indexes: Integers  # equal for equal worker IDs
    trial_indexes: Integers  # equal for equal trials; -1 if the record declares none
    retries: Integers  # PLACEHOLDER_RETRY for a placeholder, so that every real record precedes it
    is_placeholder: NDArray[np.bool_]  # see `forkline.records.placeholders`
    evidence_set_indexes: Integers  # equal for equal sets of evidence IDs
    test_set_indexes: Integers  # the same for test cases; a record without any has all its IDs
    test_set_hashes: Integers  # of those sets, in 32 bits; independent of the workers' names
    evidence_set_hashes: Integers  # the same for the sets of evidence IDs
    setting_hashes: Integers  # the sum of the hashes of the prompts and base models, modulo 2**64
    view_sizes: dict[int, Integers]  # IDs in the view, without the fallback: all kinds, each kind
    node_indexes: Integers  # the tree node of each record's path
    node_parents: Integers  # -1 for node 0
    node_names: NodeNames
    trial_names: NodeNames  # by the numbers in `trial_indexes`
    metrics: MetricColumns
    copies: CopySet  # Only a survey reads them. Unlike the other fields, they have an order.
    # If the roster lists tests: the columns of these records and of its placeholders.
    with_placeholders: "RecordColumns | None" = None
    # Of `with_placeholders`. For each placeholder: the cells that its owner lacks, and its repeats.
    count_missing_cells: Callable[[], tuple[Integers, Integers]] | None = None
    needs_worker_layout: bool = False  # the run expects workers, so it may lack some
    # Of the method for scores. A copy with other records must not reach `methods` with this cache.
    cache: RoundsCache = field(default_factory=RoundsCache)

    @cache_attribute
    def digest(self) -> str:
        """The `record_set_digest`."""
        return hash_sorted_ids(self.record_ids.tobytes())

    @cache_attribute
    def execution_counts(self) -> Integers:
        """For each record, the records of its worker on the same tests."""
        firsts = find_first_rows(self.worker_indexes, self.test_set_indexes)
        return np.bincount(firsts).take(firsts)

    def get_path(self, node: int) -> list[str]:
        """Return the names from the root of the fork tree to `node`."""
        names = []
        while node > 0:
            names.append(self.node_names[node])
            node = int(self.node_parents[node])
        return names[::-1]


QUERY_PART_TYPES: dict[str, type] = {}


class QueryPart(Struct, frozen=True):
    """A query, an answer or a part of one. Reducers exchange it by the name of its type.

    Its fields hold None, numbers, strings, bytes, lists, dicts with string keys, numeric arrays and
    other such parts.
    """

    def __init_subclass__(cls) -> None:
        assert QUERY_PART_TYPES.setdefault(cls.__name__, cls) is cls


class OverlapQuery(QueryPart, frozen=True):
    """answer[v, i] = sum over records j of weights[v, j] * (IDs that i and j share in `view`).

    The sum includes j = i. With `groups`, it covers only records j where groups[j] == groups[i].
    The caller scales `weights` so that the answer fits in int64.
    """

    view: int
    weights: Integers  # (vector_count, record_count)
    groups: Integers | None = None


class DistinctQuery(QueryPart, frozen=True):
    """answer = [number of distinct IDs, sum over distinct IDs of the largest holder's value].

    It covers the IDs in `view` that at least `min_holder_count` records hold.
    """

    values: Integers  # (record_count,); a record with -1 is left out
    view: int = ALL_KINDS_MASK
    min_holder_count: int = 1


class OwnerQuery(QueryPart, frozen=True):
    """answer[r] = IDs whose holders' highest rank is r. answer[-1] = number of distinct IDs.

    Records of rank -1 are left out. With `is_exclusive`, an ID counts for r only if it has no
    other holder. It covers the IDs in `view`.
    """

    ranks: Integers  # (record_count,), below record_count
    is_exclusive: bool
    view: int = ALL_KINDS_MASK


class KeyedSums(QueryPart, frozen=True):
    """A row of integer sums for each of the sorted, distinct `keys`."""

    keys: Integers
    sums: Integers

    @classmethod
    def from_rows(cls, keys: NDArray[Any], rows: NDArray[Any]) -> "KeyedSums":
        """Add the `rows` that have equal `keys`."""
        order, is_first = keys.argsort(), np.ones(len(keys), np.bool_)
        keys = keys[order]
        is_first[1:] = keys[1:] != keys[:-1]
        sums = np.add.reduceat(rows.take(order, 0), is_first.nonzero()[0]) if len(keys) else rows
        return cls(keys[is_first], sums)

    @classmethod
    def count_keys(cls, keys: NDArray[Any]) -> "KeyedSums":
        """Return the number of occurrences of each of `keys`."""
        distinct, counts = np.unique(keys, return_counts=True)
        return cls(distinct, counts[:, None])

    @classmethod
    def merge(cls, parts: Sequence["KeyedSums"]) -> "KeyedSums":
        """Return the sums over all `parts`."""
        if len(parts) == 1:
            return parts[0]
        keys = np.concatenate([part.keys for part in parts])
        return cls.from_rows(keys, np.concatenate([part.sums for part in parts]))


class MergedQuery(QueryPart, frozen=True):
    """A query that defines how its answers merge. It names its whole input."""

    def merge_answers(self, answers: Sequence[Any]) -> Any:
        """Combine one answer from each partition. No bit depends on how the IDs were split.

        The merged answer of some partitions can take the position of a partition's answer.
        By default, the answers are arrays of integers that add.
        """
        return functools.reduce(np.add, answers)

    def bound_answer_bytes(self) -> int:
        """Return the most bytes of the merged answer, or 0 if it need not be limited."""
        return 0


Query: TypeAlias = OverlapQuery | DistinctQuery | OwnerQuery | MergedQuery
# Each yield is one round of the reduce: queries go down the tree and their answers come back.
Rounds: TypeAlias = Generator[list[Query], list[Any], T]


class SideQuery(MergedQuery, frozen=True):
    """`query` about one record set of a comparison: 0 is run A, 1 is run B, 2 is their union."""

    side: int
    query: Query

    def merge_answers(self, answers: Sequence[Any]) -> Any:
        return merge_answers(self.query, answers)


class PlannedEvidenceQuery(MergedQuery, frozen=True):
    """`query` about evidence, with the rows of `RecordColumns.with_placeholders`."""

    query: Query

    def merge_answers(self, answers: Sequence[Any]) -> Any:
        return merge_answers(self.query, answers)


def merge_answers(query: Query, answers: Sequence[Any]) -> Any:
    """Return the answer to `query`, given that of each partition."""
    if isinstance(query, MergedQuery):
        return query.merge_answers(answers)
    return functools.reduce(np.add, answers)


def route_queries(side: int, rounds: Rounds[T]) -> Rounds[T]:
    """Run `rounds` on one `side` of a comparison."""
    return map_queries(functools.partial(SideQuery, side), rounds)


def map_queries(convert: Callable[[Query], Query], rounds: Rounds[T]) -> Rounds[T]:
    """Run `rounds` with `convert` applied to each of its queries."""
    try:
        queries = next(rounds)
        while True:
            queries = rounds.send((yield list(map(convert, queries))))
    except StopIteration as stop:
        value: T = stop.value
        return value


def gather_rounds(
    tasks: Iterable[Rounds[T]], max_answer_bytes: float = math.inf
) -> Rounds[list[T]]:
    """Run `tasks` in the same rounds, and return their values in order.

    A round has several tasks only if their answers are at most `max_answer_bytes`.
    """
    running = list(tasks)
    if len(running) == 1:
        return [(yield from running[0])]
    values: list[Any] = [None] * len(running)
    answers: dict[int, Any] = dict.fromkeys(range(len(running)))
    pending: dict[int, list[Query]] = {}
    while True:
        for index in list(answers):
            try:
                pending[index] = running[index].send(answers.pop(index))
            except StopIteration as stop:
                values[index] = stop.value
        if not pending:
            return values
        queries, spans, answer_bytes = list[Query](), {}, 0
        for index in sorted(pending):
            for query in pending[index] if max_answer_bytes < math.inf else ():
                answer_bytes += isinstance(query, MergedQuery) and query.bound_answer_bytes()
            if queries and answer_bytes > max_answer_bytes:
                break
            spans[index] = slice(len(queries), len(queries) + len(pending[index]))
            queries += pending.pop(index)
        answers = dict(zip(spans, map((yield queries).__getitem__, spans.values()), strict=True))
