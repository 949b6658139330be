"""The scores of the attempts, as the columns from which records are written."""

import hashlib
import json
import math
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from functools import cached_property, lru_cache
from json.encoder import encode_basestring_ascii as format_json_string

import numpy as np

from forkline.importers.model.imported_log import ImportedLog
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    concatenate_columns,
    count_keys,
    gather,
    group_rows,
    mark_changes,
    sort_rows,
)
from forkline.importers.tables.columns import Evidence
from forkline.importers.tables.row_attempts import TableAttempts
from forkline.importers.tables.row_scores import ScoreCells
from forkline.records.record_limits import MAX_METRICS_PER_RECORD

_BATCH_SCORE_COUNT = 2**16
NULL_ITEM = 0  # the index in `TableScores.numbers` of a null


def _list_cells(attempts: TableAttempts) -> tuple[Array, Column, Array, ScoreCells]:
    """Return the attempt, the metric and the code of each score cell, and the cells by code."""
    indexes = np.full(len(attempts.first_rows), -1, np.int32)  # -1 if the attempt was removed
    indexes[attempts.rows] = np.arange(len(attempts.rows), dtype=np.int32)
    indexes, cell_count = gather(indexes, attempts.first_rows), 2
    # An absent cell has the code 1, which is a null, or in an export 0, which has no score.
    is_plain = all(key.execution is None for key, _ in attempts.worker_keys)
    owners, metrics, codes = [], [], []
    cells = [ScoreCells(np.array([is_plain, 1]), np.full(1 + is_plain, math.nan))]
    for table in attempts.tables:
        own_indexes, indexes = np.split(indexes, [len(table.rows.table)])
        for column in table.columns:
            first_code, cell_count = cell_count, cell_count + len(column.cells.counts)
            codes.append(column.codes.astype(np.min_scalar_type(cell_count)) + first_code)
            owners.append(own_indexes)
            metrics.append(column.metrics)
            cells.append(column.cells)
    all_cells = ScoreCells(*map(np.concatenate, zip(*cells, strict=True)))
    return np.concatenate(owners), concatenate_columns(metrics), np.concatenate(codes), all_cells


class TableScores:
    """An element of `records`, `workers`, `tests`, `metrics` and `items` for each score.

    The scores of a worker are in the order of its attempts, for each metric. An attempt of a plain
    table without a cell of a metric has a null in it.
    """

    def __init__(self, attempts: TableAttempts, evidence: dict[int, Evidence]) -> None:
        owners, metrics, codes, cells = _list_cells(attempts)
        self.attempts, self.metric_names, metric_codes = attempts, metrics.values, metrics.codes
        indexes = {name: code for code, name in enumerate(metrics.values)}
        self.selected_metrics = np.array(
            [indexes[x.table.metric] for x in attempts.worker_keys], metric_codes.dtype
        )
        # The rows of a record of an export are exactly its scores.
        self.is_plain = np.array([x.key.execution is None for x in attempts.worker_keys])
        if owners.min() < 0:
            owners, metric_codes, codes = (x[owners >= 0] for x in (owners, metric_codes, codes))
        metric_count, attempt_count = len(metrics.values) - 1, len(attempts.tests)
        if metric_count == 1 or (
            metric_count <= MAX_METRICS_PER_RECORD
            and count_keys(owners, metric_codes) == metric_count * attempt_count
        ):  # Each attempt has every metric.
            slots = owners * metric_count + (metric_codes - 1)
            attempt_indexes = np.arange(attempt_count, dtype=np.int32).repeat(metric_count)
            metric_codes = np.tile(np.arange(1, metric_count + 1, dtype=np.uint8), attempt_count)
        else:
            slots, attempt_indexes, metric_codes = self._allocate_slots(owners, metric_codes)
        slot_codes = gather(
            self.is_plain.astype(codes.dtype), gather(attempts.workers, attempt_indexes)
        )
        slot_codes[slots] = codes
        if attempts.skipped_counts is not None:  # A skipped repeat is a null in each metric.
            counts = attempts.skipped_counts[attempt_indexes] + 1
            attempt_indexes, metric_codes = (
                x.repeat(counts) for x in (attempt_indexes, metric_codes)
            )
            slot_codes, present_codes = np.ones(counts.sum(), slot_codes.dtype), slot_codes
            slot_codes[counts.cumsum() - 1] = present_codes
        slots, self.items = cells.expand_cells(slot_codes)  # indexes in `numbers`
        attempt_indexes, self.metrics = attempt_indexes[slots], metric_codes[slots]
        self.workers = gather(attempts.workers, attempt_indexes)
        self.records, self.executions = self.workers, attempts.executions
        # An index in `attempts.retry_numbers` for each score, if a worker's lists have several.
        self.retries = attempts.retries[attempt_indexes] if attempts.lost_execution_count else None
        if attempts.records is not None:
            dtype = np.min_scalar_type(len(attempts.executions))
            self.records = gather(attempts.records.astype(dtype), attempt_indexes)
        attempts.records = attempts.rows = attempts.first_rows = None  # frees 12 bytes a row
        self.tests = gather(attempts.tests, attempt_indexes)
        self.given_numbers, self.numbers = cells.numbers, cells.numbers.astype(float, copy=False)
        self.logs: list[ImportedLog] = []  # by worker
        self.worker_ids: list[str] = []
        self.evidence = evidence  # by worker

    def _allocate_slots(self, owners: Array, metrics: Array) -> tuple[Array, Array, Array]:
        """Give each attempt a slot for each metric of its list.

        Returns:
            The slot of each cell, and the attempt and the metric of each slot.
        """
        starts, lengths = self.attempts.find_lists()
        lists: Array = gather(np.arange(len(starts), dtype=np.int32).repeat(lengths), owners)
        workers = self.attempts.workers[starts]
        plain_lists: Array = np.flatnonzero(self.is_plain[workers]).astype(np.int32)
        lists = np.concatenate([lists, plain_lists])
        metrics = np.concatenate([metrics, self.selected_metrics[workers[plain_lists]]])
        groups, firsts = group_rows(lists, metrics)
        order = sort_rows(lists[firsts])
        lists, metrics = lists[firsts[order]], metrics[firsts[order]]
        starts, lengths = starts.astype(np.int32)[lists], lengths[lists]
        shifts: Array = lengths.cumsum(dtype=np.int32) - lengths - starts
        firsts[order] = shifts  # from an attempt to its slot, by group
        attempt_indexes = np.arange(lengths.sum(), dtype=np.int32) - np.repeat(shifts, lengths)
        return firsts[groups[: len(owners)]] + owners, attempt_indexes, metrics.repeat(lengths)

    @cached_property
    def _test_ranks(self) -> Array:
        return self.attempts.test_ids.rank_values()

    def list_examples(self) -> Array:
        """Return, for each worker and metric, its first null, pass/fail score and other score."""
        kinds = np.isnan(self.numbers) + np.isin(self.numbers, (0, 1)) * np.uint8(2)
        return group_rows(self.workers, self.metrics, gather(kinds, self.items))[1]

    def index_tests(self, groups: Array) -> Callable[[int, int], list[str]]:
        """Return a function from a group of workers and a metric to their sorted test IDs."""
        groups = gather(groups, self.workers)
        _, firsts = group_rows(groups, self.metrics, self.tests)
        keys = groups[firsts] * np.int64(len(self.metric_names)) + self.metrics[firsts]
        order = sort_rows(keys, self._test_ranks[self.tests[firsts]])
        keys, tests, test_ids = (
            keys[order],
            self.tests[firsts[order]],
            self.attempts.test_ids.values,
        )

        @lru_cache(1)
        def list_tests(group: int, metric: int) -> list[str]:
            start, end = keys.searchsorted(group * len(self.metric_names) + metric + np.arange(2))
            return list(map(test_ids.__getitem__, tests[start:end].tolist()))

        return list_tests

    def hash_workers(self) -> dict[int, tuple[str, list[str]]]:
        """Return the `hash_content` and the repeat names of each worker without an ID.

        The content is its lineage, its model, its scores by metric and test, and its repeat names
        by test if it has any. So a copy of the file has the same hash, and two trials with equal
        scores have different ones.
        """
        attempts, names = self.attempts, self.attempts.repeat_names
        is_unnamed = np.array([key.worker_id is None for key, _ in attempts.worker_keys])
        if not is_unnamed.any():
            return {}
        keys = [
            ", ",
            *(f"], {format_json_string(x)}: [" for x in attempts.test_ids.iterate_values()),
        ]
        key_tokens = np.array(keys, object)
        name_tokens = np.array([None, *map(format_json_string, names.iterate_values())], object)

        def format_numbers(items: Array) -> Array:
            groups, firsts = group_rows(items)
            text = json.dumps(self.given_numbers[items[firsts]].tolist()).replace("NaN", "null")
            return np.array(text[1:-1].split(", "), object).take(groups)

        def add_lists(tests: Array, items: Array, format_items: Callable[[Array], Array]) -> None:
            keys = tests * mark_changes(tests)
            for start in range(0, len(tests), _BATCH_SCORE_COUNT):
                batch = slice(start, start + _BATCH_SCORE_COUNT)
                tokens = np.stack([key_tokens.take(keys[batch]), format_items(items[batch])], 1)
                text = "".join(tokens.ravel().tolist())
                digest.update((text if start else "{" + text.removeprefix("], ")).encode())
            digest.update(b"]}")

        metric_ranks = gather(Column(self.metrics, self.metric_names).rank_values(), self.metrics)
        scores = _split_rows(
            self.workers, is_unnamed, metric_ranks, gather(self._test_ranks, self.tests)
        )
        starts, lengths = attempts.find_lists()
        has_name = np.logical_or.reduceat(
            Column(attempts.repeats, names.values).match_rows(bool), starts
        )
        named = np.flatnonzero(has_name.repeat(lengths)).astype(np.int32)
        repeats = _split_rows(
            attempts.workers[named], is_unnamed, self._test_ranks[attempts.tests[named]]
        )
        hashes = {}
        for worker, rows, indexes in zip(np.flatnonzero(is_unnamed), scores, repeats, strict=True):
            key, indexes = attempts.worker_keys[worker].key, named[indexes]
            digest = hashlib.sha256(json.dumps([key.lineage, key.model, {}])[:-2].encode())
            parts = np.split(rows, np.flatnonzero(mark_changes(self.metrics[rows])))[1:]
            for index, part in enumerate(parts):
                metric = format_json_string(self.metric_names[self.metrics[part[0]]])
                digest.update(f"{', ' if index else ''}{metric}: ".encode())
                add_lists(self.tests[part], self.items[part], format_numbers)
            digest.update(b"}, " if len(indexes) else b"}")
            if len(codes := attempts.repeats[indexes]):
                add_lists(attempts.tests[indexes], codes, name_tokens.take)
            digest.update(b"]")
            used_names = Column(codes, names.values).take_rows(slice(None)).iterate_values()
            hashes[int(worker)] = digest.hexdigest(), list(used_names)
        return hashes


def _split_rows(groups: Array, is_selected: Array, *keys: Array) -> Iterator[Array]:
    """Yield the rows of each selected group, in the order of `keys`."""
    order, counts = sort_rows(groups, *keys), np.bincount(groups, minlength=len(is_selected))
    for end, count in zip(counts.cumsum()[is_selected], counts[is_selected], strict=True):
        yield order[end - count : end]


@dataclass(eq=False)
class TableMetric(Collection[str]):
    """Stands for the `RepeatsByTest` of a table's log, whose scores stay in `TableScores`."""

    code: int  # of the metric
    list_tests: Callable[[], list[str]]
    # A null, a pass/fail score and another score, for each kind that the log has.
    examples: list[float | None]

    def __iter__(self) -> Iterator[str]:
        return iter(self.list_tests())

    def __len__(self) -> int:
        return len(self.list_tests())

    def __contains__(self, test_id: object) -> bool:
        return test_id in self.list_tests()

    def values(self) -> list[list[float | None]]:
        """Return the `examples`, which suffice for every check of the kinds of scores."""
        return [self.examples]
