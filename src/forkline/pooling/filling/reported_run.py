"""Which worker of a run holds which IDs."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import cached_property
from typing import NamedTuple

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.record_survey import count_mean_samples
from forkline.records import canonical
from forkline.records.record_layout import (
    RECORD_ID_SIZE,
    TEST_CASE_MASK,
    UNSPECIFIED_KIND_MASK,
)


class AbsentTest(NamedTuple):
    """A test that is to be filled in."""

    test_id: str
    tags: Mapping[str, str]
    is_unknown: bool = False  # of an omitted attempt, which may also be at a test of another worker


class Worker(NamedTuple):
    """The distinct stored records that have one lineage and worker ID."""

    lineage: tuple[str, ...]
    worker_id: str
    records: list[bytes]


def hash_keys(keys: bytes) -> Array:
    """Return 64 bits for each key of a keys section. Equal keys have equal hashes."""
    hashes = np.uint64(0)
    for word in np.frombuffer(keys, "<u8").reshape(-1, 4).T:
        hashes = (hashes ^ (hashes >> np.uint64(29)) ^ word) * np.uint64(0x9E3779B97F4A7C15)
    return np.asarray(hashes)


def _list_sample_counts(worker: Worker) -> list[int]:
    """Return `count_mean_samples` for each set of IDs. Of its executions, the largest counts."""
    counts: dict[bytes, int] = {}
    for sections in map(canonical.split_sections, worker.records):
        counts[sections.keys] = max(counts.get(sections.keys, 0), count_mean_samples(sections))
    return list(counts.values())


def _compute_sort_key(stored: bytes) -> tuple[int, float, float]:
    """Order a worker's records without their IDs, which depend on names. The largest is first."""
    sections = canonical.split_sections(stored)
    return -len(sections.keys), sections.estimate, sections.precision


class ReportedRun:
    """The records of a run by worker. No attribute depends on their order or on copies."""

    def __init__(self, records: Iterable[bytes]) -> None:
        records_by_path = defaultdict(list)
        for _, stored in sorted({item[:RECORD_ID_SIZE]: item for item in records}.items()):
            records_by_path[tuple(canonical.read_path(stored))].append(stored)
        for items in records_by_path.values():
            if len(items) > 1:
                items.sort(key=_compute_sort_key)
        self.workers = [
            Worker(path[:-1], path[-1], items) for path, items in sorted(records_by_path.items())
        ]
        self.records = [stored for worker in self.workers for stored in worker.records]

    @cached_property
    def _columns(self) -> tuple[list[Array], list[Array], list[float]]:
        tests, contexts, means = [], [], []
        for worker in self.workers:
            sections = list(map(canonical.split_sections, worker.records))
            hashes = hash_keys(b"".join(item.keys for item in sections))
            masks = np.frombuffer(b"".join(item.masks for item in sections), np.uint8)
            if len(sections) > 1:
                hashes, indexes = np.unique(hashes, return_index=True)
                masks = masks[indexes]
            if not (is_test := masks & TEST_CASE_MASK > 0).any():
                is_test = masks & UNSPECIFIED_KIND_MASK > 0
            tests.append(hashes[is_test])
            contexts.append(hashes[~is_test])
            means.append(sum(item.estimate for item in sections) / len(sections))
        return tests, contexts, means

    @property
    def test_hashes(self) -> list[Array]:
        """The distinct tests of each worker, or else the IDs of its flat lists."""
        return self._columns[0]

    @property
    def context_hashes(self) -> list[Array]:
        """The other distinct IDs of each worker."""
        return self._columns[1]

    @property
    def means(self) -> list[float]:
        """The mean estimate of each worker's records."""
        return self._columns[2]

    @cached_property
    def sizes(self) -> list[int]:
        """The number of tests of each worker, or else of its other IDs."""
        pairs = zip(self.test_hashes, self.context_hashes, strict=True)
        return [len(tests) or len(context) for tests, context in pairs]

    @cached_property
    def scored_sizes(self) -> list[int]:
        """`sizes`, without the tests that a worker's means name beyond their `sample_count`."""
        counts = list(map(_list_sample_counts, self.workers))
        if max(map(max, counts)) == 1:  # a sample is an episode with several tests
            return self.sizes
        return list(map(min, self.sizes, map(sum, counts)))

    def select_tests(self, hashes: Array) -> "tuple[ReportedRun, list[int]]":
        """Return the workers that hold some of `hashes`, with no other test, and their indexes."""
        selected = set(hashes.tolist())
        tests = [item[[value in selected for value in item.tolist()]] for item in self.test_hashes]
        indexes, run = [index for index, item in enumerate(tests) if len(item)], ReportedRun(())
        run.workers = [self.workers[index] for index in indexes]
        run._columns = (
            [tests[index] for index in indexes],
            [self.context_hashes[index] for index in indexes],
            [self.means[index] for index in indexes],
        )
        return run, indexes

    @cached_property
    def _shared_hashes(self) -> Array:
        hashes = np.sort(np.concatenate([*self.test_hashes, *self.context_hashes]))
        return np.asarray(hashes[1:][hashes[1:] == hashes[:-1]])

    def find_shared(self, hashes: Array) -> Array:
        """Return whether several workers hold each of `hashes`."""
        shared = self._shared_hashes
        return np.asarray(shared.searchsorted(hashes) < shared.searchsorted(hashes, "right"))

    def describe_tests(
        self, hashes: Array, where: Mapping[str, str], worker_indexes: Iterable[int]
    ) -> dict[int, tuple[AbsentTest, list[int]]]:
        """Return each test of `hashes` that matches `where`, and which of the workers hold it."""
        indexes = list(worker_indexes)
        arrays = [self.test_hashes[index] for index in indexes]
        held, holders = np.concatenate(arrays), np.repeat(indexes, list(map(len, arrays)))
        is_selected, holders_by_hash = np.isin(held, hashes), defaultdict(list)
        for value, index in zip(
            held[is_selected].tolist(), holders[is_selected].tolist(), strict=True
        ):
            holders_by_hash[value].append(index)
        tests = {}
        for index in sorted({items[0] for items in holders_by_hash.values()}):
            for sections in map(canonical.split_sections, self.workers[index].records):
                ids, tags = canonical.decode_ids(sections), canonical.decode_tags(sections)
                for value, test_id in zip(hash_keys(sections.keys).tolist(), ids, strict=True):
                    test = AbsentTest(test_id, tags.get(test_id, {}))
                    if value in holders_by_hash and where.items() <= test.tags.items():
                        tests[value] = test, holders_by_hash[value]
        return tests
