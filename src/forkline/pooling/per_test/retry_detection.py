"""Detects a harness that retries failed tests, and sends each attempt in a record of its own."""

import math
from dataclasses import replace

import numpy as np
from scipy import special

from forkline.pooling.method.arithmetic import round_quantile
from forkline.pooling.per_test.factors import RecordSet
from forkline.pooling.per_test.score_queries import AttemptsQuery, Sample, Totals
from forkline.pooling.queries import Rounds

_SIGNIFICANCE = 0.001
# A few passed tests may have run again for another reason, such as a speculative re-execution.
_MAX_UNFAILING_RATIO = 0.5


def detect_retries(records: RecordSet, metric: str, totals: Totals) -> Rounds[bool]:
    """Return whether too few of the tests with several attempts pass all of them.

    If n attempts do not depend on their scores and pass at the rate p, then at least p**n of the
    tests pass all, by Jensen's inequality. A test that is retried for a failure never does.
    """
    column, mean = records.columns.metrics.by_name[metric], totals.compute_mean()
    if not column.is_pass_fail or column.has_repeats:
        return False
    # Retries leave few passes for each test, and more attempts on the tests that fail.
    pass_count = int(np.rint(column.compute_estimates() * column.test_counts).sum())
    shift = mean - pass_count / int(column.test_counts.sum())
    if pass_count >= 2 * totals.test_count or 2 * shift <= math.sqrt(
        mean * (1 - mean) / totals.test_count
    ):
        return False
    # A re-execution is an attempt too.
    columns = replace(records.columns, worker_indexes=records.positions)
    grouping = (
        replace(records, columns=columns).build_factor("branches", records.positions).grouping
    )
    [histogram] = yield [AttemptsQuery(Sample(metric, grouping, {}, None))]
    rows = dict(zip(histogram.keys.tolist(), histogram.sums.tolist(), strict=True))
    single_count, single_pass_count, _ = rows.pop(1, (0, 0, 0))
    # Where no failure stands alone, p is the run's rate. Otherwise shared tests may be harder.
    min_rate = mean if single_count == single_pass_count else 0.0
    observed = sum(row[2] for row in rows.values())
    expected = math.fsum(
        count * math.prod([max(min_rate, passes / (n * count))] * n)
        for n, (count, passes, _) in rows.items()
    )
    lone_failure_count = single_count * (1 - mean) if min_rate else 0.0  # expected, and not seen
    probability = round_quantile(float(special.pdtr(observed, expected + lone_failure_count)))
    is_lacking = observed < _MAX_UNFAILING_RATIO * expected
    return single_count > 0 and is_lacking and probability < _SIGNIFICANCE
