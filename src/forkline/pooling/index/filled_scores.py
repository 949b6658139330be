"""One partition's scores, with the missing ones of a metric filled in."""

from dataclasses import replace
from functools import cached_property
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_table import SelectedScores
from forkline.pooling.index.score_index import (
    ATTEMPTS_START,
    KEY_COUNT,
    MAX_REPEAT_COUNT,
    MIN_REPEAT_COUNT,
    PASSES_START,
    REPEATS_START,
    SUBJECT,
    VALUES_START,
    get_key,
)
from forkline.pooling.index.tag_table import TagTable
from forkline.pooling.scores.fill_queries import MOMENT_SCALE, Fill, RecordMomentsQuery
from forkline.records.record_limits import MAX_REPEATS


class FilledScores(SelectedScores):
    """`scores`, in which every test of a record has as many repeats as its test with the most.

    The log does not keep the positions of null repeats, so the filled ones are first, where they
    have the most weight. Only the metric of `fill` can be queried.

    Filled repeats are not stored: `values` has one mean for each test of each record.
    """

    def __init__(self, scores: SelectedScores, fill: Fill) -> None:
        log, record_count = scores.log, scores._record_count
        subject = log.find_subject(fill.metric)
        candidates = np.flatnonzero((log.segments[:, SUBJECT] >= 0) & (scores.positions >= 0))
        targets = scores.find_test_segments()
        scored = candidates[log.segments[candidates, SUBJECT] == subject]
        sources, repeat_counts = np.full(record_count, -1), np.ones(record_count, np.int64)
        sources[scores.positions[scored]] = scored
        repeat_counts[scores.positions[scored]] = log.summaries[scored, MAX_REPEAT_COUNT]
        repeat_counts = np.minimum(repeat_counts, fill.max_repeat_count)

        key_counts = log.segments[targets, KEY_COUNT]
        segments, summaries = log.segments.copy(), log.summaries.copy()
        segments[candidates, SUBJECT] = subject + 1
        segments[targets, SUBJECT], segments[targets, PASSES_START] = subject, -1
        segments[targets, VALUES_START] = np.cumsum(key_counts) - key_counts
        segments[targets, REPEATS_START] = -repeat_counts
        summaries[targets, MIN_REPEAT_COUNT] = summaries[targets, MAX_REPEAT_COUNT] = repeat_counts
        filled = replace(log, segments=segments, summaries=summaries, values=np.empty(0))
        super().__init__(filled, scores._row_positions, record_count)
        self.fill, self._key_counts, self._original = fill, key_counts, scores
        self._repeat_counts = repeat_counts
        self._records = sources, segments[targets], repeat_counts
        self._counts = np.zeros((scores.key_count, 2), np.int64)
        _count_scores(scores._log_arrays, self._records, self._counts)
        self._cached_means: tuple[int, Array] = 0, filled.values

    def _get_means(self, repeat_limit: int) -> Array:
        """Return the mean of the first `repeat_limit` repeats of each test of each record."""
        repeat_limit = min(repeat_limit, int(self._repeat_counts.max(initial=1)))
        cached_limit, means = self._cached_means
        if cached_limit != repeat_limit:
            means = np.full(self._key_counts.sum(), float(self.fill.value))
            factor = 0.0 if self.fill.is_indicator else 1.0
            output = means, np.empty(self.key_count, np.int64)
            log = *self._original._log_arrays, repeat_limit
            _average_present_scores(log, self._records, factor, output)
            self._cached_means = repeat_limit, means
        return means

    def _get_score_arrays(self, repeat_limit: int) -> tuple[Any, ...]:
        segments, keys, passes, _, repeats = self._log_arrays
        return segments, keys, passes, self._get_means(repeat_limit), repeats, repeat_limit

    @cached_property
    def tags(self) -> TagTable:
        """The tags of the original scores."""
        return self._original.tags

    def match_tags(self, where: dict[str, str]) -> Array:
        """A test without any score also matches each tag for which it has no value."""
        is_matching, is_unscored = np.ones(self.key_count, np.bool_), self._counts[:, 1] == 0
        for name, value in where.items():
            column = self.tags.get_column(name)
            is_untagged = column.codes == len(column.hashes)
            is_matching &= column.find_keys(value) | (is_unscored & is_untagged)
        return is_matching

    def count_missing_scores(self, where: dict[str, str]) -> Array:
        """Return this partition's answer to a `MissingCountsQuery`."""
        is_matching, moments = self.match_tags(where), np.zeros(3, np.int64)
        _sum_attempt_moments(self._original._log_arrays, self._records[0], is_matching, moments)
        attempt_counts, score_counts = self._counts[is_matching].T
        unscored_count = np.count_nonzero((attempt_counts > 0) & (score_counts == 0))
        return np.array([(attempt_counts - score_counts).sum(), unscored_count, *moments])

    def sum_record_moments(self, query: RecordMomentsQuery) -> Array:
        """Return this partition's answer to `query`."""
        sums = np.zeros((3, self._record_count), np.int64)
        scale = float(query.lowest), float(query.unit)
        _sum_moments(self._get_means(MAX_REPEATS), self._key_counts, scale, sums)
        sums[2] = self._key_counts * self._repeat_counts
        return sums


@compile_kernel
def _count_scores(log: Any, records: Any, counts: Any) -> None:
    """Add each key's attempts to `counts[:, 0]` and its scores to `counts[:, 1]`."""
    segments, keys, _, _, repeats = log
    sources, targets, repeat_counts = records
    for record in range(len(sources)):
        target = targets[record]
        for i in range(target[KEY_COUNT]):
            counts[get_key(keys, target, i), 0] += repeat_counts[record]
        if sources[record] >= 0:
            source = segments[sources[record]]
            start = source[REPEATS_START]
            for i in range(source[KEY_COUNT]):
                counts[get_key(keys, source, i), 1] += repeats[start + i] if start >= 0 else 1


@compile_kernel
def _sum_attempt_moments(log: Any, sources: Any, is_matching: Any, moments: Any) -> None:
    segments, keys, _, _, repeats = log
    for index in sources:
        source = segments[index]
        for i in range(source[KEY_COUNT] if index >= 0 else 0):
            if is_matching[get_key(keys, source, i)]:
                start = source[ATTEMPTS_START]
                count = np.int64(repeats[start + i]) if start >= 0 else 1
                moments[0] += 1
                moments[1] += count
                moments[2] += count * count


@compile_kernel
def _average_present_scores(log: Any, records: Any, factor: float, output: Any) -> None:
    """Average each test's scores times `factor` into `means`, which start as the fill value."""
    segments, keys, passes, scores, repeats, repeat_limit = log
    sources, targets, repeat_counts = records
    means, indexes = output
    for record in range(len(sources)):
        if sources[record] < 0:
            continue
        source, target, offset = segments[sources[record]], targets[record], 0
        used_count = min(repeat_counts[record], repeat_limit)
        for i in range(target[KEY_COUNT]):
            indexes[get_key(keys, target, i)] = target[VALUES_START] + i
        for i in range(source[KEY_COUNT]):
            index, count = indexes[get_key(keys, source, i)], 1
            if source[REPEATS_START] >= 0:
                count = int(repeats[source[REPEATS_START] + i])
            filled_count = max(0, repeat_counts[record] - count)
            if filled_count < used_count:
                total = filled_count * means[index] + 0.0
                for position in range(offset, offset + used_count - filled_count):
                    if source[VALUES_START] >= 0:
                        total += factor * scores[source[VALUES_START] + position]
                    else:
                        total += factor * passes[source[PASSES_START] + position]
                means[index] = total / used_count
            offset += count


@compile_kernel
def _sum_moments(means: Any, key_counts: Any, scale: Any, sums: Any) -> None:
    lowest, unit = scale
    start = 0
    for record in range(len(key_counts)):
        for mean in means[start : start + key_counts[record]]:
            residual = (mean - lowest) / unit
            sums[0, record] += round(residual * MOMENT_SCALE)
            sums[1, record] += round(residual * residual * MOMENT_SCALE)
        start += key_counts[record]
