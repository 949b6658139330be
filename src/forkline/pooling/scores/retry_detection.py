"""Detects a harness that retries failed tests, and sends each attempt in a record of its own."""

import math
from dataclasses import replace

import numpy as np
from scipy import special

from forkline.pooling.means.arithmetic import round_quantile
from forkline.pooling.queries import Integers, Rounds
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.score_queries import AttemptsQuery, Sample, Totals

_SIGNIFICANCE = 0.001
# A few passed tests may have run again for another reason, such as a speculative re-execution.
_MAX_UNFAILING_RATIO = 0.5
_MAX_PASS_COUNT = 4  # tests with more passes were not repeated for a failure


def detect_retries(records: RecordSet, metric: str, totals: Totals) -> Rounds[list[bool]]:
    """Return each value of `has_retries` that the scores leave open, the estimate's first.

    If n attempts do not depend on their scores and pass at the rate p, then at least p**n of the
    tests pass all, by Jensen's inequality. A test that is retried for a failure never does. The
    two values bracket the mean of the first attempts.
    """
    column, mean = records.columns.metrics.by_name[metric], totals.compute_mean()
    if not column.is_pass_fail or column.has_repeats:
        return [False]
    pass_counts = np.rint(column.compute_estimates() * column.test_counts).astype(np.int64)
    # Retries leave few passes for each test, and more attempts on the tests that fail.
    shift = mean - int(pass_counts.sum()) / int(column.test_counts.sum())
    has_many_passes = totals.shared_count < totals.test_count <= pass_counts.sum() / 2
    error = math.sqrt(mean * (1 - mean) / totals.test_count)
    is_shifted = not has_many_passes and 2 * shift > error
    sets = records.columns.evidence_set_indexes[column.positions]
    carried_count = _count_carried_passes(sets, column.test_counts, pass_counts, totals)
    if not is_shifted and carried_count is None:
        return [False]
    columns = replace(records.columns, worker_indexes=records.positions)  # re-executions count
    factor = replace(records, columns=columns).build_factor("branches", records.positions)
    [histogram] = yield [AttemptsQuery(Sample(metric, factor.grouping, {}, None))]
    (min_n, (base_count, _, base_unfailing_count)), *rows = zip(
        histogram.keys.tolist(), histogram.sums.tolist(), strict=True
    )
    observed = sum(row[2] for _, row in rows)
    has_no_lone_failure = base_count == base_unfailing_count

    def compute_expected(min_rate: float) -> float:
        return math.fsum(c * math.prod([max(min_rate, s / (n * c))] * n) for n, (c, s, _) in rows)

    def is_significant(min_rate: float) -> bool:
        lone_failure_count = base_count * (1 - min_rate) if min_rate and has_no_lone_failure else 0
        expected = compute_expected(min_rate) + lone_failure_count  # these are not seen either
        return round_quantile(float(special.pdtr(observed, expected))) < _SIGNIFICANCE

    # At the run's rate, harder tests that are repeated by design are significant too.
    is_lacking = observed < _MAX_UNFAILING_RATIO * compute_expected(0)
    if not (is_shifted and (is_lacking or has_no_lone_failure) and is_significant(mean)):
        return [False, True] if carried_count == observed + base_unfailing_count else [False]
    is_exact = not observed and all(s <= _MAX_PASS_COUNT * c for _, (c, s, _) in rows)
    if min_n == 1 and is_significant(mean * (is_exact and has_no_lone_failure)):
        return [True] if is_exact else [True, False]
    return [False, True]


def _count_carried_passes(
    sets: Integers, test_counts: Integers, pass_counts: Integers, totals: Totals
) -> int | None:
    """Return how many tests never fail if each shard's later records carry its passes over.

    Returns None unless the records are repeats of disjoint shards, which differ too much for the
    passes to be nested by chance.
    """
    record_counts, sizes = np.bincount(sets), np.zeros(sets.max() + 1, np.int64)
    sizes[sets] = test_counts
    if sizes.sum() != totals.test_count or not 1 < record_counts.max() <= _MAX_PASS_COUNT:
        return None
    lowest, highest = sizes, np.zeros_like(sizes)
    np.minimum.at(lowest, sets, pass_counts)
    np.maximum.at(highest, sets, pass_counts)
    sign_count = int(np.maximum(0, highest - lowest - 1).sum())  # that follow a shard's first
    return int(lowest.sum()) if math.ldexp(1, -sign_count) < _SIGNIFICANCE else None
