"""The attempts that reported workers omit.

One run's records cannot show them, because a design that samples or shards its tests gives the same
records. Only a declaration does, or the other side of a comparison.
"""

from collections import Counter

import numpy as np

from forkline.pooling.filling.filled_records import build_unknown_tags
from forkline.pooling.filling.filled_runs import check_filled_count
from forkline.pooling.filling.reported_run import AbsentTest, ReportedRun
from forkline.pooling.index.arrays import Array
from forkline.schema import PoolingOptions

_MAX_SHARDS_PER_TEST = 1.5  # two workers with less overlap are shards, not replicates


def list_suite_omissions(
    run: ReportedRun, other: ReportedRun, options: PoolingOptions, has_same_count: bool
) -> dict[int, list[AbsentTest]]:
    """Return, by worker index, the tests of `run` that a worker holds only in `other`.

    All workers of `other` must hold one suite, and `run` no other test. Only replicates omit tests:
    the workers of `other` with most attempts together, or else each worker with most of the tests.
    """
    if min(other.sizes) < len(np.unique(np.concatenate(other.test_hashes))):
        return {}
    own_ids, other_ids = ({item.worker_id for item in side.workers} for side in (run, other))
    hashes, sizes = np.unique(np.concatenate(run.test_hashes)), run.sizes
    if has_same_count and own_ids <= other_ids:
        is_replicated = 2 * sum(sizes) > len(run.workers) * len(hashes)
    else:
        attempt_count = sum(size for size in sizes if 2 * size > len(hashes))
        is_replicated = attempt_count > _MAX_SHARDS_PER_TEST * len(hashes)
        sizes = _exempt_shards(run, hashes)
    if is_replicated and np.isin(hashes, other.test_hashes[0]).all():
        return list_omitted_attempts(
            run, run, len(hashes), options, has_same_overlap=True, sizes=sizes
        )
    return {}


def list_slice_omissions(
    run: ReportedRun, other: ReportedRun, options: PoolingOptions
) -> dict[int, list[AbsentTest]]:
    """Return `list_suite_omissions` for only the tests that `where` selects in either run."""
    selected: list[int] = []
    for side in run, other:
        tests, workers = np.concatenate(side.test_hashes), range(len(side.workers))
        selected += side.describe_tests(tests, options.where, workers)
    (own, indexes), (baseline, _) = (
        side.select_tests(np.array(selected, np.uint64)) for side in (run, other)
    )
    if not baseline.workers or 2 * sum(own.sizes) <= len(indexes) * min(baseline.sizes):
        return {}
    omitted = list_suite_omissions(own, baseline, options, len(indexes) == len(baseline.workers))
    return {indexes[index]: tests for index, tests in omitted.items()}


def _exempt_shards(run: ReportedRun, hashes: Array) -> list[int]:
    """Return `run.sizes`, with the size of the whole suite, `hashes`, for each shard.

    A shard is short, with at most half of the suite, or other workers complete it. Either one for
    each such shard holds exactly the rest, or short ones give the rest as many attempts as its own
    tests have, to within 0.5 on average.
    """
    suite_size, sizes = len(hashes), list(run.sizes)
    counts = np.zeros((2, suite_size), np.int64)  # the attempts of all workers, and of short ones
    for size, tests in zip(sizes, run.test_hashes, strict=True):
        counts[:, hashes.searchsorted(tests)] += [[1], [int(2 * size <= suite_size)]]
    totals = counts.sum(axis=1)
    digests = [np.bitwise_xor.reduce(tests) for tests in run.test_hashes]
    digest_counts, suite_digest = Counter(digests), np.bitwise_xor.reduce(hashes)

    def is_completed(tests: Array, digest: np.uint64) -> bool:
        own = counts[:, hashes.searchsorted(tests)].sum(axis=1)
        excess, short_excess = (totals - own) / (suite_size - len(tests)) - own / max(len(tests), 1)
        is_balanced = excess > -0.5 and short_excess > 0.5
        return bool(is_balanced) or digest_counts[digest ^ suite_digest] >= digest_counts[digest]

    for index, (size, tests) in enumerate(zip(run.sizes, run.test_hashes, strict=True)):
        if 2 * size <= suite_size or (size < suite_size and is_completed(tests, digests[index])):
            sizes[index] = suite_size
    return sizes


def _list_namesake_tests(
    run: ReportedRun, other: ReportedRun, hashes: Array, expected_count: int
) -> dict[int, Array]:
    """Return, by worker index, those of the sorted `hashes` that it lacks and has in `other`.

    That worker of `other` must have most of its tests, and both together at most `expected_count`.
    """
    namesakes = dict(
        zip((item.worker_id for item in other.workers), other.test_hashes, strict=True)
    )
    lacking = {}
    for index, (worker, own) in enumerate(zip(run.workers, run.test_hashes, strict=True)):
        other_tests = namesakes.get(worker.worker_id, own[:0])
        tests = other_tests[~np.isin(other_tests, own)]
        common_count = len(other_tests) - len(tests)
        if len(own) + len(tests) <= expected_count and 2 * common_count > len(own) and len(tests):
            lacking[index] = tests[hashes.searchsorted(tests) < hashes.searchsorted(tests, "right")]
    return lacking


def list_omitted_attempts(
    run: ReportedRun,
    other: ReportedRun,
    expected_count: int,
    options: PoolingOptions,
    has_same_overlap: bool,
    sizes: list[int],
) -> dict[int, list[AbsentTest]]:
    """Return, by worker index, the tests that raise each of `sizes` to `expected_count`.

    They are its own. If the run has no more tests than one worker should, they are first the tests
    of the run that it lacks. With `has_same_overlap`, they are first those that most workers hold,
    unless those and its other tests exceed `expected_count`. Before all of those come the tests of
    the run that the same worker has in `other`, the other side of a comparison.

    Raises:
        LimitExceededError: They are too many to fill in.
    """
    counts = {n: expected_count - size for n, size in enumerate(sizes) if size < expected_count}
    check_filled_count(sum(counts.values()))
    hashes, holder_counts = np.unique(np.concatenate(run.test_hashes), return_counts=True)
    is_one_suite = len(hashes) <= expected_count
    common_count = int((2 * holder_counts > len(run.workers)).sum()) if has_same_overlap else 0
    candidate_count = expected_count if is_one_suite else min(common_count, expected_count)
    candidates = hashes[np.argsort(-holder_counts, kind="stable")[:candidate_count]]
    mirrored = (
        {}
        if run is other or is_one_suite
        else _list_namesake_tests(run, other, hashes, expected_count)
    )
    used, workers = np.concatenate([candidates, *mirrored.values()]), range(len(run.workers))
    named = run.describe_tests(used, options.where, workers)
    # Unequal repeats outside the slice would change the method of the filled run.
    all_named = run.describe_tests(used, {}, workers) if options.where else named
    tags, omitted, affects_slice = build_unknown_tags(options), {}, False
    is_shared = has_same_overlap and is_one_suite
    for index, count in counts.items():
        lacking = candidates[~np.isin(candidates, run.test_hashes[index])]
        values = lacking.tolist() if len(lacking) <= count else []  # else it has another suite
        if index in mirrored:
            values = list(dict.fromkeys(mirrored[index].tolist() + values))[:count]
        prefix = "missing test" if is_shared else f"missing test of worker {index}:"
        tests = [all_named[value][0] for value in values]
        tests += [
            AbsentTest(f"{prefix} {n}", tags, is_unknown=True) for n in range(count - len(values))
        ]
        omitted[index] = tests
        affects_slice |= len(values) < count or not named.keys().isdisjoint(values)
    return omitted if affects_slice else {}
