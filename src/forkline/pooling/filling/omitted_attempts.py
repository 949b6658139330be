"""The attempts that reported workers omit.

One run's records cannot show them, because a design that samples or shards its tests gives the same
records. Only a declaration does, or the other side of a comparison.
"""

import numpy as np

from forkline.pooling.filling.filled_records import build_unknown_tags
from forkline.pooling.filling.filled_runs import check_filled_count
from forkline.pooling.filling.reported_run import AbsentTest, ReportedRun
from forkline.schema import PoolingOptions

_MAX_SHARDS_PER_TEST = 1.5  # two workers with less overlap are shards, not replicates


def list_suite_omissions(
    run: ReportedRun, other: ReportedRun, options: PoolingOptions, has_same_count: bool
) -> dict[int, list[AbsentTest]]:
    """Return, by worker index, the tests of `run` that a worker holds only in `other`.

    All workers of `other` must hold one suite, and `run` no other test. Its workers must be
    replicates: those of `other` with most attempts together, or else each with most of the tests.
    """
    if min(other.sizes) < len(np.unique(np.concatenate(other.test_hashes))):
        return {}
    own_ids, other_ids = ({item.worker_id for item in side.workers} for side in (run, other))
    hashes = np.unique(np.concatenate(run.test_hashes))
    if has_same_count and own_ids <= other_ids:
        is_replicated = 2 * sum(run.sizes) > len(run.workers) * len(hashes)
    else:
        has_overlap = sum(run.sizes) > _MAX_SHARDS_PER_TEST * len(hashes)
        is_replicated = has_overlap and 2 * min(run.sizes) > len(hashes)
    if is_replicated and np.isin(hashes, other.test_hashes[0]).all():
        return list_omitted_attempts(run, len(hashes), options, has_same_overlap=True)
    return {}


def list_omitted_attempts(
    run: ReportedRun, expected_count: int, options: PoolingOptions, has_same_overlap: bool
) -> dict[int, list[AbsentTest]]:
    """Return, by worker index, the tests with which a worker has `expected_count`.

    They are its own. If the run has no more tests than one worker should, they are first the tests
    of the run that it lacks. With `has_same_overlap`, they are first those that most workers hold,
    unless those and its other tests exceed `expected_count`.

    Raises:
        LimitExceededError: They are too many to fill in.
    """
    counts = {n: expected_count - size for n, size in enumerate(run.sizes) if size < expected_count}
    check_filled_count(sum(counts.values()))
    hashes, holder_counts = np.unique(np.concatenate(run.test_hashes), return_counts=True)
    is_one_suite = len(hashes) <= expected_count
    common_count = int((2 * holder_counts > len(run.workers)).sum()) if has_same_overlap else 0
    candidate_count = expected_count if is_one_suite else min(common_count, expected_count)
    candidates = hashes[np.argsort(-holder_counts, kind="stable")[:candidate_count]]
    named = run.describe_tests(candidates, options.where, range(len(run.workers)))
    # Unequal repeats outside the slice would change the method of the filled run.
    all_named = (
        run.describe_tests(candidates, {}, range(len(run.workers))) if options.where else named
    )
    tags, omitted, affects_slice = build_unknown_tags(options), {}, False
    is_shared = has_same_overlap and is_one_suite
    for index, count in counts.items():
        lacking = candidates[~np.isin(candidates, run.test_hashes[index])]
        values = lacking.tolist() if len(lacking) <= count else []  # else it has another suite
        prefix = "missing test" if is_shared else f"missing test of worker {index}:"
        tests = [all_named[value][0] for value in values]
        tests += [AbsentTest(f"{prefix} {n}", tags) for n in range(count - len(values))]
        omitted[index] = tests
        affects_slice |= len(values) < count or not named.keys().isdisjoint(values)
    return omitted if affects_slice else {}
