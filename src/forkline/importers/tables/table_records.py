"""The stored records of `TableScores`. A kernel writes those of a large table from its columns."""

import functools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import chain
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.importers import log_records
from forkline.importers.checks.score_definition import describe_import
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import ImportedLog, get_missing_score
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    combine_columns,
    group_rows,
    sort_rows,
)
from forkline.importers.tables.retry_records import split_by_retry
from forkline.importers.tables.table_scores import TableScores
from forkline.records import canonical, record_limits, validation
from forkline.records.score_validation import resolve_test_cases, validate_test_tags

if TYPE_CHECKING:
    from forkline.records.column_records import ColumnWriter

_BATCH_SCORE_COUNT = 2**16  # The arrays of a batch stay in the CPU's cache.


class TableEncoder:
    """Encodes the metrics that the logs of `scores` have now, under their current names."""

    def __init__(
        self, scores: TableScores, logs: Sequence[ImportedLog], options: ImportOptions
    ) -> None:
        self._scores = scores = split_by_retry(scores)
        self._logs, self._executions = logs, scores.executions
        self._descriptions = [msgspec.to_builtins(describe_import(x, options)) for x in logs]
        indexes = {id(log): index for index, log in enumerate(logs)}
        self._log_indexes = [indexes[id(log)] for log in scores.logs]  # by worker
        missing_score = get_missing_score(options.score_values)
        null = math.nan if missing_score is None else missing_score
        self._numbers = np.where(np.isnan(scores.numbers), null, scores.numbers)
        has_metric = np.zeros((len(logs), len(scores.metric_names)), np.bool_)
        for index, log in enumerate(logs):
            has_metric[index, [item.code for item in self._get_metrics(log).values()]] = True
        records = scores.records
        self._order = sort_rows(records)
        if not has_metric[:, 1:].all():
            is_kept = has_metric[np.take(self._log_indexes, scores.workers), scores.metrics]
            self._order = self._order[is_kept[self._order]]
            records = records[is_kept]
        self._counts = np.zeros(len(self._executions), np.int64)
        np.add.at(self._counts, records, 1)
        self._starts = self._counts.cumsum() - self._counts
        self._records = sorted(
            np.flatnonzero(self._counts).tolist(), key=lambda x: self._executions[x][0]
        )
        self._record_counts = Counter(self._executions[record][0] for record in self._records)
        self._encode_metadata = functools.cache(self._build_metadata)
        self._encode_lineage = functools.cache(lambda x: validation.validate_path(x, "w")[:-1])

    @staticmethod
    def _get_metrics(log: ImportedLog) -> dict[str, Any]:
        return {name: item for name, item in log.scores.items() if item != {}}  # an empty alias

    def iterate_records(self) -> Iterator[bytes]:
        """Yield the records, in the order of the workers."""
        ends = self._counts[self._records].cumsum() // _BATCH_SCORE_COUNT
        for batch in np.split(np.array(self._records, int), np.flatnonzero(np.diff(ends)) + 1):
            counts = self._counts[batch]
            shifts = (self._starts[batch] - counts.cumsum() + counts).repeat(counts)
            rows = self._order.take(shifts + np.arange(len(shifts)))
            records = self._write_records(batch.tolist(), counts, rows, None)
            for record, stored in zip(batch.tolist(), records, strict=True):
                yield from (stored,) if stored else self._encode_record(record)

    def _describe_record(self, log_index: int, record_count: int) -> dict[str, Any]:
        counts = {"execution_count": record_count} if record_count > 1 else {}
        return {**self._descriptions[log_index], **counts}

    def _build_metadata(self, log_index: int, record_count: int, test_count: int | None) -> bytes:
        description = self._describe_record(log_index, record_count)
        description |= {"test_count": test_count} if test_count else {}
        return validation.encode_metadata(
            log_records.build_metadata(self._logs[log_index], description)
        )

    def _encode_record(self, record: int) -> list[bytes]:
        """Return what the kernel did not write: a small table's record, or its error or halves."""
        scores, (worker, execution) = self._scores, self._executions[record]
        rows = self._order[self._starts[record] :][: self._counts[record]]
        metrics, firsts = group_rows(scores.metrics[rows])
        tests = scores.tests[rows[sort_rows(metrics)]]
        log = replace(
            scores.logs[worker],
            worker_id=scores.worker_ids[worker],
            lineage=scores.attempts.worker_keys[worker].key.lineage,
            evidence=scores.evidence.get(worker, []),
        )
        names = defaultdict(list)
        for name, item in self._get_metrics(log).items():
            names[item.code].append(name)
        metric_count = sum(len(names[code]) for code in scores.metrics[rows[firsts]].tolist())

        def encode_part(tests: Array, description: dict[str, Any]) -> bytes:
            is_selected = np.zeros(len(scores.attempts.test_ids.values), np.bool_)
            is_selected[tests] = True
            part = rows[is_selected[scores.tests[rows]]]
            is_whole = metric_count <= record_limits.MAX_METRICS_PER_RECORD
            if len(part) > record_limits.MAX_SCORES_PER_RECORD and is_whole and len(tests) > 1:
                raise LimitExceededError("too many scores")  # `encode_halves` handles it.
            counts, test_count = np.array([len(part)]), description.get("test_count")
            if stored := self._write_records([record], counts, part, test_count)[0]:
                return stored
            log.scores, test_ids = {}, scores.attempts.test_ids.values
            for code, test, number in zip(
                scores.metrics[part].tolist(),
                scores.tests[part].tolist(),
                self._numbers[scores.items[part]].tolist(),
                strict=True,
            ):
                for name in names[code]:
                    repeats = log.scores.setdefault(name, {}).setdefault(test_ids[test], [])
                    repeats.append(None if math.isnan(number) else number)
            selected_ids = list(map(test_ids.__getitem__, tests.tolist()))
            return canonical.encode_fields(
                log_records.build_fields(log, execution, selected_ids, description)
            )

        description = self._describe_record(self._log_indexes[worker], self._record_counts[worker])
        with name_file_in_errors(log.file_name):
            return log_records.encode_halves(
                tests[group_rows(tests)[1]], metric_count, description, encode_part
            )

    @functools.cached_property
    def _writer(self) -> "ColumnWriter | None":
        """None if the table is small, or has a name whose error only `encode_fields` can locate."""
        tags, test_ids = self._logs[0].tags, self._scores.attempts.test_ids.values
        if len(self._order) < log_records.MIN_COMPILED_SCORE_COUNT:
            return None
        from forkline.records.column_records import ColumnWriter  # loads Numba

        def encode_tags(*texts: str | None) -> bytes | None:
            members = {name: text for name, text in zip(tags, texts, strict=False) if text}
            members = validate_test_tags("tags", members)
            return msgspec.msgpack.encode(members, order="sorted") if members else None

        try:
            evidence = [validation.split_evidence(x, True) for x in self._scores.evidence.values()]
            ids = Column(np.zeros(0), test_ids)  # The tests keep their codes.
            if evidence:
                ids = Column.from_keys(chain(test_ids, *(x[2] for xs in evidence for x in xs)))
            codes = iter(ids.codes[len(test_ids) :].tolist())
            self._evidence = {  # by worker: the code and the negated kind mask of each ID
                worker: [(next(codes), -mask) for _, mask, names in lists for _ in names]
                for worker, lists in zip(self._scores.evidence, evidence, strict=True)
            }
            columns = [
                Column.from_keys(map(x.get, test_ids)) for x in tags.values() or [dict[str, str]()]
            ]
            encoded_tags = combine_columns(columns, encode_tags)
            metrics = [
                sorted(
                    (validation.validate_name("metric", name), x.code)
                    for name, x in self._get_metrics(log).items()
                )
                for log in self._logs
            ]
            if any(len(dict(items)) < len(items) for items in metrics):
                return None
            pairs = resolve_test_cases("scores", list(ids.iterate_values()))
            return ColumnWriter(
                pairs, encoded_tags.codes[1:], encoded_tags.values, len(tags), metrics
            )
        except InvalidRecordError:
            return None

    def _write_records(
        self, records: list[int], counts: Array, rows: Array, test_count: int | None
    ) -> Sequence[bytes | None]:
        """Return each of `records`, which has `counts` of the scores `rows`, or None for it."""
        scores, declined = self._scores, [None] * len(records)
        if self._writer is None or len(rows) > 2 * record_limits.MAX_SCORES_PER_RECORD:
            return declined
        frames, evidence = [], list[tuple[int, int, int]]()
        try:
            for index, record in enumerate(records):
                worker, (trial, retry) = self._executions[record]
                path = self._encode_lineage(scores.attempts.worker_keys[worker].key.lineage)
                path = [*path, validation.validate_name("worker_id", scores.worker_ids[worker])]
                declaration = b""
                if trial or retry:
                    declaration = canonical.encode_declared_fields({"trial": trial, "retry": retry})
                log_index = self._log_indexes[worker]
                metadata = self._encode_metadata(log_index, self._record_counts[worker], test_count)
                frames.append((log_index, msgspec.msgpack.encode(path), declaration, metadata))
                if worker in self._evidence:
                    evidence += [(index, *item) for item in self._evidence[worker]]
        except InvalidRecordError:
            return declined
        owners, ids, masks = np.array(evidence, np.int32).reshape(-1, 3).T
        owners = np.concatenate([np.arange(len(records), dtype=np.int32).repeat(counts), owners])
        ranks = self._writer.ranks.take(np.concatenate([scores.tests.take(rows), ids]) - 1)
        order = sort_rows(owners, ranks)
        metrics = np.concatenate([scores.metrics.take(rows).astype(np.int32), masks])
        values = np.concatenate([self._numbers.take(scores.items.take(rows)), masks])
        return self._writer.write_records(
            frames, np.bincount(owners), ranks.take(order), metrics.take(order), values.take(order)
        )
