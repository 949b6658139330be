"""Measures how much of a result's weight lies on attempts that have no score."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.score_index import (
    KEY_COUNT,
    MAX_REPEAT_COUNT,
    REPEATS_START,
    SUBJECT,
    TOTAL_COUNT,
    ScoreLog,
    get_key,
)
from forkline.pooling.queries import Integers, MergedQuery, Rounds, register_query_type
from forkline.pooling.scores.metric_columns import MetricColumns
from forkline.pooling.scores.score_queries import Sample
from forkline.results import MissingScores, ScoreSummary

# A test's missing fraction is a multiple of 1 / _SCALE, so that sums over 2**30 tests are exact.
_SCALE = 2**32


@register_query_type
@dataclass(frozen=True)
class MissingScoresQuery(MergedQuery):
    """Answered by four sums over the tests that match `sample.where`.

    They are the missing attempts, the tests without a score, the missing fractions, and those
    fractions times (the test's mean - `center`) / `unit`. The last two are in fixed point. The last
    is over all repeats, and corrects `center` for those that the estimate leaves out.
    """

    sample: Sample
    center: float
    unit: float
    has_unequal_repeats: bool

    def merge_answers(self, answers: Sequence[Integers]) -> Any:
        return np.sum(answers, axis=0)


def measure_missing_scores(
    metrics: MetricColumns, sample: Sample, summary: ScoreSummary
) -> Rounds[MissingScores | None]:
    """Return the missing scores of `sample`, whose tests with a score `summary` describes."""
    if not metrics.count_missing_scores(sample.metric):
        return None
    column = metrics.by_name[sample.metric]
    lowest, highest = column.observed_range
    unit = highest - lowest or 1.0
    [sums] = yield [MissingScoresQuery(sample, summary.estimate, unit, column.has_unequal_repeats)]
    count, test_count, fractions, residuals = sums.tolist()
    if not count:
        return None
    total_weight = (summary.test_count + test_count) * _SCALE
    present_mean = summary.estimate - unit * residuals / max(1, total_weight - fractions)
    return MissingScores(
        count=count,
        test_count=test_count,
        share=fractions / total_weight,
        present_mean=min(max(present_mean, lowest), highest),
    )


def sum_missing_scores(
    query: MissingScoresQuery,
    log: ScoreLog,
    positions: Array,
    means: tuple[Array, Array],
    is_matching: Array,
) -> Integers:
    """Return one partition's answer to `query`.

    Args:
        positions: The record position of each segment, or -1 if the record is not in the set.
        means: Each key's mean score in the estimate, and over all of its repeats.
        is_matching: Whether each key has the tags of `where`.
    """
    subject = log.find_subject(query.sample.metric)
    counts = np.zeros((len(is_matching), 2), np.int64)
    _count_attempts(
        (log.segments, log.summaries, log.keys, log.repeats), positions, subject, counts
    )
    tests = np.flatnonzero(is_matching & (counts[:, 0] > counts[:, 1]))
    attempt_counts, score_counts = counts[tests].T
    fractions = np.ceil((attempt_counts - score_counts) / attempt_counts * _SCALE)
    residuals = np.where(score_counts > 0, means[1][tests] - query.center, 0) / query.unit
    corrections = (means[0] - means[1])[is_matching] / query.unit * _SCALE
    terms = (
        attempt_counts - score_counts,
        score_counts == 0,
        fractions,
        np.rint(np.r_[fractions * residuals, corrections]),
    )
    return np.array([term.astype(np.int64).sum() for term in terms])


@compile_kernel
def _count_attempts(log: Any, positions: Any, subject: int, counts: Any) -> None:
    """Add each key's attempts to `counts[:, 0]` and its scores to `counts[:, 1]`."""
    segments, summaries, keys, repeats = log
    # The segments of a record are consecutive, and its longest one of a metric lists its tests.
    longest, repeat_count = -1, 1
    for index in range(len(segments)):
        segment = segments[index]
        if positions[index] < 0:
            continue
        if segment[SUBJECT] >= 0 and (
            longest < 0 or segment[TOTAL_COUNT] > segments[longest, TOTAL_COUNT]
        ):
            longest = index
        if segment[SUBJECT] == subject:
            repeat_count = int(summaries[index, MAX_REPEAT_COUNT])
            start = segment[REPEATS_START]
            for i in range(segment[KEY_COUNT]):
                counts[get_key(keys, segment, i), 1] += repeats[start + i] if start >= 0 else 1
        if index + 1 == len(segments) or positions[index + 1] != positions[index]:
            for i in range(segments[longest, KEY_COUNT]):
                counts[get_key(keys, segments[longest], i), 0] += repeat_count
            longest, repeat_count = -1, 1
