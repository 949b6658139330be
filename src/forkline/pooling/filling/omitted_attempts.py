"""The attempts that reported workers omit.

One run's records cannot show them, because a design that samples or shards its tests gives the same
records. Only a declaration does, or the other side of a comparison.
"""

import numpy as np

from forkline.pooling.filling.filled_records import build_unknown_tags
from forkline.pooling.filling.filled_runs import check_filled_count
from forkline.pooling.filling.reported_run import AbsentTest, ReportedRun
from forkline.schema import PoolingOptions


def list_suite_omissions(
    run: ReportedRun, other: ReportedRun, options: PoolingOptions
) -> dict[int, list[AbsentTest]]:
    """Return, by worker index, the tests of `run` that a worker holds only in `other`.

    All workers of `other` hold one suite. A run with other workers or tests has another design.
    """
    own_ids, other_ids = ({item.worker_id for item in side.workers} for side in (run, other))
    hashes = np.unique(np.concatenate(run.test_hashes))
    is_replicated = 2 * sum(run.sizes) > len(run.workers) * len(hashes)
    if is_replicated and own_ids <= other_ids and np.isin(hashes, other.test_hashes[0]).all():
        return list_omitted_attempts(run, len(hashes), options, has_same_overlap=True)
    return {}


def list_omitted_attempts(
    run: ReportedRun, expected_count: int, options: PoolingOptions, has_same_overlap: bool
) -> dict[int, list[AbsentTest]]:
    """Return, by worker index, the tests with which a worker has `expected_count`.

    They are its own. With `has_same_overlap`, or if the run has no more tests than one worker
    should, they are first the tests of the run that it lacks, the most widely held first.

    Raises:
        LimitExceededError: They are too many to fill in.
    """
    counts = {n: expected_count - size for n, size in enumerate(run.sizes) if size < expected_count}
    check_filled_count(sum(counts.values()))
    hashes, holder_counts = np.unique(np.concatenate(run.test_hashes), return_counts=True)
    candidate_count = expected_count if has_same_overlap or len(hashes) <= expected_count else 0
    candidates = hashes[np.argsort(-holder_counts, kind="stable")[:candidate_count]]
    named = run.describe_tests(candidates, options.where, range(len(run.workers)))
    tags, omitted = build_unknown_tags(options), {}
    for index, count in counts.items():
        values = candidates[~np.isin(candidates, run.test_hashes[index])][:count].tolist()
        prefix = "missing test" if has_same_overlap else f"missing test of worker {index}:"
        tests = [named[value][0] for value in values if value in named]
        tests += [AbsentTest(f"{prefix} {n}", tags) for n in range(count - len(values))]
        if tests:
            omitted[index] = tests
    return omitted
