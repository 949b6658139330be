"""Records are executions of one shard if their rare tests are nested, and not by chance."""

import tracemalloc

import numpy as np
import pytest
from scipy import sparse

from forkline.pooling.pool import LocalReduction, encode_records
from forkline.pooling.structure import linked_executions
from forkline.pooling.structure.linked_executions import (
    _MAX_SUPERSET_COUNT,
    _list_overlapping_pairs,
    _list_subsets,
    link_executions,
)
from tests.pooling.means.builders import build_record, list_ids


def list_links(test_lists: list[str], partition_count: int = 1) -> list[list[list[int]]]:
    """Return the shards and the groups of several records. Each letter is a rare test."""
    all_tests = [*map(list, test_lists), *(list_ids(f"other-{n}", 3) for n in range(30))]
    records = [
        build_record(f"w{n}", n, evidence={"test_case": list_ids("shared", 9) + tests})
        for n, tests in enumerate(all_tests)
    ]
    reduction = LocalReduction(encode_records(records), partition_count=partition_count)
    rows = np.argsort(reduction.columns.estimates)
    links = reduction.run_rounds(link_executions(reduction.columns.test_set_indexes, rows))
    return [
        sorted(np.flatnonzero(x == n).tolist() for n in np.flatnonzero(np.bincount(x) > 1))
        for x in links
    ]


@pytest.mark.parametrize("partition_count", [1, 3])
@pytest.mark.parametrize(
    ("test_lists", "shards", "groups"),
    [
        (["abcde", "abc", "a"], [[0, 1, 2]], [[0, 1, 2]]),
        (["ab", "abcde", "de"], [[0, 1, 2]], [[0, 1, 2]]),
        (["abcdx", "abcdy", "abcdy"], [[1, 2]], [[0, 1, 2]]),
        (["ab", "bc", "cd"], [], []),
        (["a", "ab", "ac", "ac"], [[2, 3]], [[2, 3]]),
        (["abcdefgh", "abcdefgx", "ay"], [], [[0, 1, 2]]),
    ],
    ids=["prefixes", "parts", "further_tests", "chain", "test_of_several_shards", "early_end"],
)
def test_links(
    test_lists: list[str], shards: list[list[int]], groups: list[list[int]], partition_count: int
) -> None:
    assert list_links(test_lists, partition_count) == [shards, groups]


@pytest.mark.parametrize("partition_count", [1, 3])
def test_interrupted_executions_of_sampled_tests_are_one_group(partition_count: int) -> None:
    rng = np.random.default_rng(0)
    samples = [rng.choice(200, 50, replace=False) for _ in range(100)]
    samples += [samples[0][:45], samples[0][:30], samples[1][:49], samples[2][:2]]
    records = [
        build_record(f"w{n}", n, evidence={"test_case": [f"t{test}" for test in tests]})
        for n, tests in enumerate(samples)
    ]
    reduction = LocalReduction(encode_records(records), partition_count=partition_count)
    rows = np.argsort(reduction.columns.estimates)

    _, groups = reduction.run_rounds(link_executions(reduction.columns.test_set_indexes, rows))

    assert np.flatnonzero(np.bincount(groups)[groups] > 1).tolist() == [0, 1, 100, 101, 102]
    assert groups[0] == groups[100] == groups[101] != groups[1]


def test_pairs_that_share_few_tests_are_not_all_in_memory_at_once() -> None:
    """Each of 40,000 rows has 10 of 40,000 tests, so about 4 million pairs share one."""
    row_count, rng = 40_000, np.random.default_rng(0)
    tests = rng.integers(row_count, size=(row_count, 10))
    tests[-1, :4] = tests[0, :4]
    cells = np.arange(row_count).repeat(10), tests.ravel()
    holdings = sparse.csr_array((np.ones(tests.size, np.int64), cells))
    tracemalloc.start()
    try:
        edges = _list_overlapping_pairs(holdings)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert sorted(edges[:, edges[0] != edges[1]].T.tolist()) == [[0, 39_999], [39_999, 0]]
    assert peak_bytes < 8 * 4_000_000


@pytest.mark.parametrize("seed", range(30))
def test_subsets_equal_those_of_a_comparison_of_all_pairs(seed: int) -> None:
    rng = np.random.default_rng(seed)
    densities = rng.choice([0.0, 0.02, 0.1, 0.5, 0.98], size=(rng.integers(20, 250), 1))
    is_held = rng.random((len(densities), rng.integers(2, 150))) < densities
    is_subset = ~(is_held[:, None] & ~is_held).any(axis=2) & is_held.any(axis=1, keepdims=True)
    np.fill_diagonal(is_subset, False)
    is_subset[is_subset.sum(axis=1) > _MAX_SUPERSET_COUNT] = False

    subsets = _list_subsets(sparse.csr_array(is_held.astype(np.int64)))

    assert subsets.T.tolist() == np.argwhere(is_subset).tolist()


def count_kernel_reads(is_held: np.ndarray, monkeypatch: pytest.MonkeyPatch) -> int:
    """Return how many array elements the search for subsets reads."""
    find_supersets, read_count = linked_executions._find_supersets.py_func, 0

    class CountingArray(np.ndarray):
        def __getitem__(self, key):
            nonlocal read_count
            read_count += 1
            return super().__getitem__(key)

    with monkeypatch.context() as patch:
        patch.setattr(
            linked_executions,
            "_find_supersets",
            lambda *arrays: find_supersets(*(array.view(CountingArray) for array in arrays)),
        )
        _list_subsets(sparse.csr_array(is_held.astype(np.int64)))
    return read_count


def test_time_to_exclude_a_superset_does_not_grow_with_its_size(monkeypatch) -> None:
    """200 rows have 6 tests, and 20 have half of the suite. Reading those once is linear."""

    def count_further_reads(test_count: int) -> int:
        rng = np.random.default_rng(0)
        is_held = np.arange(test_count) < np.repeat([6, test_count // 2], [200, 20])[:, None]
        is_held = rng.permuted(is_held, axis=1)
        all_count, large_count = (
            count_kernel_reads(rows, monkeypatch) for rows in (is_held, is_held[200:])
        )
        return all_count - large_count

    assert count_further_reads(2000) < 1.5 * count_further_reads(500)


def test_search_is_linear_if_most_rows_have_too_many_supersets(monkeypatch) -> None:
    small, large = (count_kernel_reads(np.ones((n, 1), bool), monkeypatch) for n in (100, 400))
    assert large < 5 * small
