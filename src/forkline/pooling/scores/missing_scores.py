"""Measures the attempts of one metric that have no score."""

import math
from dataclasses import replace

from forkline.pooling.queries import Rounds, gather_rounds
from forkline.pooling.scores.metric_design import MetricDesign
from forkline.pooling.scores.sample_sums import compute_sample_mean
from forkline.pooling.scores.score_queries import MISSING_COUNT_SCALE, MissingCountsQuery
from forkline.pooling.scores.strata import find_weight_error
from forkline.records.record_limits import MAX_REPEATS
from forkline.results import MissingScores


def measure_missing_scores(design: MetricDesign, estimate: float) -> Rounds[MissingScores | None]:
    """Return the missing scores among the tests of `design`, whose present ones have `estimate`."""
    sample = design.build_sample(design.selected.planned_records)
    imputed = replace(sample.grouping.selection, repeat_limit=MAX_REPEATS, imputed_score=estimate)
    indicator = replace(imputed, imputed_score=1.0, is_indicator=True)
    samples = [sample.regroup(replace(sample.grouping, selection=x)) for x in (imputed, indicator)]
    [counts] = yield [MissingCountsQuery(samples[0])]
    scaled_count, test_count = counts.tolist()
    if not scaled_count:
        return None
    count = math.ceil(scaled_count / MISSING_COUNT_SCALE)
    if (yield from find_weight_error(samples[0])):
        return MissingScores(count=count, test_count=test_count)
    mean, share = yield from gather_rounds(map(compute_sample_mean, samples))
    lowest, highest = design.column.observed_range
    present_mean = estimate + (mean - estimate) / (1 - share) if share < 1 else estimate
    return MissingScores(
        count=count,
        test_count=test_count,
        share=share,
        present_mean=min(max(present_mean, lowest), highest),
    )
