"""The logs of imported tables. One stands for all workers whose records have equal metadata."""

import functools
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator, Sequence
from typing import Any, TypeAlias

import numpy as np

from forkline.importers.model.import_description import ImportDescription
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import (
    ImportedLog,
    TagFields,
    hash_content,
)
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    group_rows,
)
from forkline.importers.tables.row_attempts import TableAttempts, TableWorker
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.table_records import TableEncoder
from forkline.importers.tables.table_scores import TableMetric, TableScores
from forkline.importers.tables.tags import read_identities, read_tag_fields

ExportedFields: TypeAlias = tuple[str | None, ImportDescription | None]  # late run ID, description

_MAX_DIGESTS_PER_TABLE = 4096  # of one scope, summed over the table's workers


def _list_unscored_tests(attempts: TableAttempts) -> list[str]:
    """Return the tests of which no row has a score in the selected metric, not even a retry."""
    scored = set[str]()
    for table in attempts.tables:
        rows, scores = table.list_selected_scores()
        scored.update(table.rows.test_ids.take_rows(rows[~np.isnan(scores)]).values)
    return [key for key in attempts.test_ids.iterate_values() if key not in scored]


def _find_partial_fields(scores: TableScores, tag_fields: TagFields) -> dict[int, set[str]]:
    """Return, by worker, the fields that a test lacks which has no score on any worker."""
    test_ids, fields = scores.attempts.test_ids.values, defaultdict(set)
    for name, texts in tag_fields.texts_by_name.items():
        if len(texts) < len(test_ids) - 1:
            is_lacking = ~np.fromiter(map(texts.__contains__, test_ids), np.bool_)
            rows = np.flatnonzero(is_lacking.take(scores.tests))
            metrics = (scores.selected_metrics * scores.is_plain)[scores.workers[rows]]
            rows = rows[scores.metrics[rows] == metrics]
            is_lacking[scores.tests[rows[~np.isnan(scores.numbers[scores.items[rows]])]]] = False
            for worker in np.unique(scores.workers[rows[is_lacking[scores.tests[rows]]]]).tolist():
                fields[worker].add(name)
    return fields


def _build_log(worker: TableWorker, worker_id: str, tag_fields: TagFields) -> ImportedLog:
    key, table = worker
    rows, metric = table.rows, table.metric
    score_name = rows.header.normalized_names[rows.columns.scores[0]]
    return ImportedLog(
        worker_id=worker_id,
        kind="table",
        metric=metric,
        scores={},
        tag_fields=tag_fields,
        lineage=key.lineage,
        model=key.model,
        is_worker_named=key.worker_id is not None,
        source_metrics={metric: score_name} if rows.columns.metric is None else {},
        offered_metrics=table.offered_metrics,
        score_scale=table.score_scales.get(metric),
        execution=key.execution,
        file_name=rows.table.file_name,
    )


def _group_workers(
    scores: TableScores, examples: Array, tag_fields: TagFields, exported: Sequence[ExportedFields]
) -> list[ImportedLog]:
    """Return a log for each group of workers that only their IDs, lineages and scores separate."""
    workers, hashes = scores.attempts.worker_keys, scores.hash_workers()
    partial_fields = _find_partial_fields(scores, tag_fields)
    # 0 without any score, 1 without the selected metric, 2 if that has only nulls, or else 3.
    owners, levels = scores.workers[examples], np.zeros(len(workers), np.int64)
    is_selected = scores.metrics[examples] == scores.selected_metrics[owners]
    is_null = np.isnan(scores.numbers[scores.items[examples]])
    np.maximum.at(levels, owners, 1 + is_selected * (2 - is_null))
    logs: dict[Hashable, ImportedLog] = {}
    marked_tables = set[RowScores]()

    def encode_table(selected_logs: list[ImportedLog], options: ImportOptions) -> Iterator[bytes]:
        return TableEncoder(scores, selected_logs, options).iterate_records()

    for index, ((key, table), level) in enumerate(zip(workers, levels.tolist(), strict=True)):
        worker_id = key.worker_id or f"table/{hashes[index][0][:16]}"
        late_run_id, description = exported[index] if exported else (None, None)
        fields = frozenset(partial_fields.get(index, ()))
        group: Hashable = (
            (table, key.model, bool(key.lineage), key.execution is None, level, fields),
            (worker_id == table.rows.options.worker_id, description and repr(description)),
        )
        # Only the records of a file's first worker get its marks.
        is_first = index == 0 or (level and table not in marked_tables)
        if is_first or key.worker_id is None or late_run_id:
            group = index
            marked_tables.update([table] if level else ())
        if (log := logs.get(group)) is None:
            log = logs[group] = _build_log(workers[index], worker_id, tag_fields)
            log.encode_table, log.partial_tags = encode_table, fields
            log.late_run_id, log.exported_description = late_run_id, description
            log.replicate_keys = hashes[index][1] if index in hashes else ()
        scores.logs.append(log)
        scores.worker_ids.append(worker_id)
    return list(logs.values())


def _add_identities(scores: TableScores) -> None:
    """Give each log the identities of its table, because an amendment may exclude any worker."""
    tables = [worker.table for worker in scores.attempts.worker_keys]
    worker_counts = Counter(tables)
    readers = {
        x: functools.cache(functools.partial(read_identities, x.rows)) for x in worker_counts
    }
    for table, log in zip(tables, scores.logs, strict=True):
        log.read_identities = readers[table]
        log.max_digest_count = max(1, _MAX_DIGESTS_PER_TABLE // worker_counts[table])


def build_logs(scores: TableScores, exported: Sequence[ExportedFields] = ()) -> list[ImportedLog]:
    """Return the logs of `scores`. `exported` has an element for each worker of an export."""
    attempts, examples = scores.attempts, scores.list_examples()
    all_rows = [table.rows for table in attempts.tables]
    unscored_tests = _list_unscored_tests(attempts) if all_rows[0].options.where else []
    tag_fields = read_tag_fields(all_rows, unscored_tests)
    logs = _group_workers(scores, examples, tag_fields, exported)
    logs[0].gaps = attempts.gaps
    if count := attempts.lost_execution_count:
        logs[0].diagnostics.append(
            f"{count:,} retries have no row for their first execution and are missing for a gate"
        )
    groups = Column.from_keys(map(id, scores.logs)).codes - 1
    index_tests = functools.cache(functools.partial(scores.index_tests, groups))

    def list_tests(group: int, metric: int) -> list[str]:
        return index_tests()(group, metric)

    owners, numbers = groups[scores.workers[examples]], scores.numbers[scores.items[examples]]
    kinds = np.isnan(numbers), np.isin(numbers, (0, 1))
    for row in group_rows(owners, scores.metrics[examples], *kinds)[1]:
        group, code = owners.item(row), scores.metrics.item(examples[row])
        item: Any = TableMetric(code, functools.partial(list_tests, group, code), [])
        item = logs[group].scores.setdefault(scores.metric_names[code], item)
        item.examples.append(None if kinds[0][row] else numbers.item(row))
    _add_identities(scores)
    first_logs = {
        x.table: log for x, log in zip(attempts.worker_keys[::-1], scores.logs[::-1], strict=True)
    }
    for table in attempts.tables:
        # A worker has the definition of its first table. Any other gets a log without scores, so
        # that the checks of definitions and identities see every file.
        if (log := first_logs.get(table)) is None:
            key = table.rows.workers[0]
            worker_id = key.worker_id or f"table/{hash_content([key.lineage, key.model, {}])[:16]}"
            logs.append(log := _build_log(TableWorker(key, table), worker_id, tag_fields))
            log.read_identities = functools.partial(read_identities, table.rows)
        if positions := table.unscored_positions.get(table.metric):
            log.diagnostics.append(f"rows have no score and count as missing: {positions}")
    return logs
