"""One partition's scores, with the missing ones of a metric filled in."""

from dataclasses import replace
from functools import cached_property
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_table import SelectedScores
from forkline.pooling.index.score_index import (
    KEY_COUNT,
    MAX_REPEAT_COUNT,
    MIN_REPEAT_COUNT,
    PASSES_START,
    REPEATS_START,
    SUBJECT,
    TOTAL_COUNT,
    VALUES_START,
    get_key,
)
from forkline.pooling.index.tag_table import TagTable
from forkline.pooling.scores.fill_queries import MOMENT_SCALE, Fill, RecordMomentsQuery


class FilledScores(SelectedScores):
    """`scores`, in which every test of a record has as many repeats as its test with the most.

    The log does not keep the positions of null repeats, so the filled ones are first, where they
    have the most weight. Only the metric of `fill` can be queried.
    """

    def __init__(self, scores: SelectedScores, fill: Fill) -> None:
        log, record_count = scores.log, scores._record_count
        subject = log.find_subject(fill.metric)
        # A record's longest segment of a metric lists all of its tests.
        candidates = np.flatnonzero((log.segments[:, SUBJECT] >= 0) & (scores.positions >= 0))
        candidates = candidates[np.argsort(-log.segments[candidates, TOTAL_COUNT], kind="stable")]
        targets = candidates[np.unique(scores.positions[candidates], return_index=True)[1]]
        scored = candidates[log.segments[candidates, SUBJECT] == subject]
        sources, repeat_counts = np.full(record_count, -1), np.ones(record_count, np.int64)
        sources[scores.positions[scored]] = scored
        repeat_counts[scores.positions[scored]] = log.summaries[scored, MAX_REPEAT_COUNT]

        key_counts = log.segments[targets, KEY_COUNT]
        sizes = key_counts * repeat_counts
        segments, summaries = log.segments.copy(), log.summaries.copy()
        segments[candidates, SUBJECT] = subject + 1
        segments[targets, SUBJECT], segments[targets, PASSES_START] = subject, -1
        segments[targets, VALUES_START] = np.cumsum(sizes) - sizes
        starts = np.cumsum(key_counts) - key_counts
        segments[targets, REPEATS_START] = np.where(repeat_counts > 1, starts, -1)
        summaries[targets, MIN_REPEAT_COUNT] = summaries[targets, MAX_REPEAT_COUNT] = repeat_counts
        repeats = np.repeat(repeat_counts.astype(log.repeats.dtype), key_counts)
        values = np.full(sizes.sum(), float(fill.value))
        self._counts = np.zeros((scores.key_count, 2), np.int64)
        _copy_present_scores(
            scores._log_arrays,
            (sources, segments[targets], repeat_counts),
            0.0 if fill.is_indicator else 1.0,
            (values, self._counts, np.empty(scores.key_count, np.int64)),
        )
        filled = replace(
            log, segments=segments, summaries=summaries, values=values, repeats=repeats
        )
        super().__init__(filled, scores._row_positions, record_count)
        self.fill, self._key_counts, self._original = fill, key_counts, scores

    @cached_property
    def tags(self) -> TagTable:
        """The tags of the original scores."""
        return self._original.tags

    def match_tags(self, where: dict[str, str]) -> Array:
        """A test without any score also matches each tag for which it has no value."""
        is_matching, is_unscored = np.ones(self.key_count, np.bool_), self._counts[:, 1] == 0
        for name, value in where.items():
            column = self.tags.get_column(name)
            is_untagged = column.codes == len(column.values)
            is_matching &= column.find_keys(value) | (is_unscored & is_untagged)
        return is_matching

    def count_missing_scores(self, where: dict[str, str]) -> Array:
        """Return this partition's answer to a `MissingCountsQuery`."""
        attempt_counts, score_counts = self._counts[self.match_tags(where)].T
        unscored_count = np.count_nonzero((attempt_counts > 0) & (score_counts == 0))
        return np.array([(attempt_counts - score_counts).sum(), unscored_count])

    def sum_record_moments(self, query: RecordMomentsQuery) -> Array:
        """Return this partition's answer to `query`."""
        sums = np.zeros((3, self._record_count), np.int64)
        scale = float(query.lowest), float(query.unit)
        _sum_moments(self.log.values, self.log.repeats, self._key_counts, scale, sums)
        return sums


@compile_kernel
def _copy_present_scores(log: Any, records: Any, factor: float, output: Any) -> None:
    """Write each test's scores times `factor` to the end of its repeats in `values`.

    Add each key's attempts to `counts[:, 0]` and its scores to `counts[:, 1]`.
    """
    segments, keys, passes, scores, repeats = log
    sources, targets, repeat_counts = records
    values, counts, ends = output
    for record in range(len(sources)):
        target = targets[record]
        for i in range(target[KEY_COUNT]):
            key = get_key(keys, target, i)
            counts[key, 0] += repeat_counts[record]
            ends[key] = target[VALUES_START] + (i + 1) * repeat_counts[record]
        if sources[record] < 0:
            continue
        source, offset = segments[sources[record]], 0
        for i in range(source[KEY_COUNT]):
            key, count = get_key(keys, source, i), 1
            if source[REPEATS_START] >= 0:
                count = int(repeats[source[REPEATS_START] + i])
            counts[key, 1] += count
            for position in range(ends[key] - count, ends[key]):
                if source[VALUES_START] >= 0:
                    values[position] = factor * scores[source[VALUES_START] + offset] + 0.0
                else:
                    values[position] = factor * passes[source[PASSES_START] + offset]
                offset += 1


@compile_kernel
def _sum_moments(values: Any, repeats: Any, key_counts: Any, scale: Any, sums: Any) -> None:
    lowest, unit = scale
    entry = offset = 0
    for record in range(len(key_counts)):
        for _ in range(key_counts[record]):
            count, total = int(repeats[entry]), 0.0
            for position in range(offset, offset + count):
                total += values[position] - lowest
            residual = total / count / unit
            sums[0, record] += round(residual * MOMENT_SCALE)
            sums[1, record] += round(residual * residual * MOMENT_SCALE)
            sums[2, record] += count
            entry, offset = entry + 1, offset + count
