"""What imported scores mean. Each imported record holds that in its metadata, for later commands.

A label of the run would not do: a submit token cannot write one, and an export does not hold it.
"""

import heapq
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from itertools import islice
from typing import Any

import msgspec

from forkline.errors import InvalidRecordError
from forkline.importers.checks.attempt_versions import AttemptVersions
from forkline.importers.checks.submitted_tables import SubmittedTables
from forkline.importers.checks.submitted_workers import SubmittedWorkers
from forkline.importers.model.field_sketches import FieldSketch, list_lost_tags
from forkline.importers.model.identities import (
    Identities,
    IdentityKind,
    IdentityScope,
    parse_scope,
)
from forkline.importers.model.import_description import (
    SETTINGS_VERSION,
    AbsentLog,
    ImportDescription,
    ScoreDefinition,
)
from forkline.importers.model.import_options import ImportOptions, format_names
from forkline.importers.model.imported_log import (
    MAX_AUTOMATIC_TAG_LENGTH,
    Execution,
    ImportedLog,
    hash_content,
)
from forkline.records import Record
from forkline.records.gate_metadata import IMPORT_FIELD as IMPORT_FIELD
from forkline.records.gate_metadata import LEGACY_IMPORT_FIELD, may_be_imported
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.record_limits import SURPLUS_EXPORT_FIELD
from forkline.results import NO_CLUSTERS, Result

# It keeps a record's metadata within its limit.
_MAX_NAME_COUNT = 100


@dataclass(eq=False)
class DefinedScores:
    """The tests of a log, or of records, that have one definition."""

    name: str  # for messages
    definition: ScoreDefinition
    test_ids: Collection[str]
    sample_digests: Collection[tuple[str, str]]  # of records, also in a table export
    metric: str  # the stored name of the one that is pooled
    # Of records: the range of their tests' trial counts, if some trials may be reruns of failures.
    unequal_trial_counts: tuple[int, int] | None = None
    identities: Identities | None = None  # of a file, in place of `sample_digests`
    revised_worker_id: str | None = None  # of records: one that has two scores of an attempt

    @property
    def source_metric(self) -> str | None:
        """The name of `metric` in the file, or None if it matches any."""
        return self.definition.source_metrics.get(self.metric, self.metric)

    @property
    def scorer_metric(self) -> str | None:
        """The key of `metric` in `scorer_options`, even if `source_metric` matches any name."""
        if name := self.source_metric or self.definition.waived_metric:
            return name
        # Release 0.5.0 stored no `waived_metric`.
        names = self.definition.scorer_options if self.definition.settings_version < 3 else {}
        return min(names) if len(names) == 1 else None


def _hash_values(values: Mapping[str, object]) -> dict[str, str]:
    """Return a hash of each value that is not None. Those past the limit share one."""
    pairs = [(name, value) for name, value in values.items() if value is not None]
    if other_pairs := pairs[_MAX_NAME_COUNT:]:
        pairs[_MAX_NAME_COUNT:] = [("other settings", dict(other_pairs))]
    return {name[:200]: hash_content(value)[:8] for name, value in pairs}


def _limit_names(names: Iterable[str]) -> list[str]:
    return sorted(name for name in names if 0 < len(name) <= MAX_AUTOMATIC_TAG_LENGTH)[
        :_MAX_NAME_COUNT
    ]


def _hash_replicates(log: ImportedLog) -> list[str]:
    keys = log.replicate_keys or ([None] if log.lineage else [])
    hashes = (hash_content([log.lineage, key])[:8] for key in keys)
    return heapq.nsmallest(_MAX_NAME_COUNT, hashes)


def _list_waived_kinds(options: ImportOptions) -> set[IdentityKind]:
    """Return the identities that `options` declare not to matter, so that gates skip them too."""
    is_waived = {
        IdentityKind.ORIGIN: bool(options.test_id) and not options.is_run_test_id,
        IdentityKind.CONTENT: options.test_id == "name",
        IdentityKind.VERSION: options.allow_mixed_scoring,
        IdentityKind.SETTING: options.allow_mixed_models,
    }
    return set(filter(is_waived.__getitem__, is_waived))


def _collect_identities(log: ImportedLog, options: ImportOptions) -> Identities:
    if log.read_identities:
        return log.read_identities()
    values = log.identities | {
        IdentityScope(IdentityKind.SAMPLE): (
            log.content_hashes if options.test_id else log.test_ids_by_key
        ),
        IdentityScope(IdentityKind.ORIGIN): log.origins,
        IdentityScope(IdentityKind.ATTEMPT): log.result_ids,
    }
    waived_kinds = _list_waived_kinds(options)
    values = {scope: item for scope, item in values.items() if scope.kind not in waived_kinds}
    return Identities(values, log.test_names)


def _remove_waived_fields(definition: ScoreDefinition, options: ImportOptions) -> ScoreDefinition:
    """Clear the fields that `options` declare not to matter, so that later gates skip them too."""
    if options.allow_mixed_models:
        definition = msgspec.structs.replace(
            definition, model=None, settings={}, judge_settings=definition.select_judge_settings()
        )
    if options.allow_mixed_models or options.has_planned_repeats:
        definition = msgspec.structs.replace(definition, is_model_required=False)
    if options.allow_mixed_scoring:
        definition = msgspec.structs.replace(definition, scoring={}, scorer_options={}, graders={})
    return definition


def _restore_description(
    exported: ImportDescription,
    aliases: Mapping[str, str | None],
    waived_metric: str | None,
    options: ImportOptions,
) -> ImportDescription:
    """Return the description in a table export, with the `aliases` and `options` of its import."""
    definition, names = exported.definition, exported.definition.source_metrics
    if waived_metric and (name := names.get(waived_metric, waived_metric)):
        definition = msgspec.structs.replace(definition, waived_metric=name)
    names = names | {alias: name and names.get(name, name) for alias, name in aliases.items()}
    definition = msgspec.structs.replace(definition, source_metrics=names)
    definition = _remove_waived_fields(definition, options)
    waived_kinds = _list_waived_kinds(options)
    digests = {
        key: digest
        for key, digest in exported.sample_digests.items()
        if not ((scope := parse_scope(key)) and scope.kind in waived_kinds)
    }
    return ImportDescription(version=1, definition=definition, sample_digests=digests)


def _describe_scores(log: ImportedLog, options: ImportOptions) -> ImportDescription:
    """Return `describe_import`, without the digests of a file that is no export."""
    source_metrics: dict[str, str | None] = dict(log.source_metrics)
    if options.declares_one_metric or not log.has_score:
        source_metrics |= dict.fromkeys((log.metric, DEFAULT_METRIC))
    waived_metric = log.source_metric if options.declares_one_metric and log.has_score else None
    if log.exported_description:
        return _restore_description(
            log.exported_description, source_metrics, waived_metric, options
        )
    definition = ScoreDefinition(
        kind=log.kind,
        task=log.task,
        is_task_certain=log.is_task_certain,
        model=log.model and log.model[:1024],
        job_hash=log.job_hash,
        is_model_required=bool(log.job_hash and not log.model),
        settings=_hash_values(log.settings),
        settings_version=SETTINGS_VERSION if log.settings or log.scoring else 1,
        scoring=_hash_values(log.scoring),
        reducer=log.reducer,
        epoch_count=log.epoch_count,
        scorer_options=_hash_values(log.scorer_options),
        graders=_hash_values(log.graders),
        score_values=dict(islice(options.score_values.items(), _MAX_NAME_COUNT)),
        source_metrics=source_metrics,
        waived_metric=waived_metric if log.scorer_options else None,
        offered_metrics=_limit_names(log.offered_metrics),
        score_scales={log.metric: log.score_scale} if log.score_scale else {},
        omitted_tags=_limit_names(log.omitted_tags),
        partial_tags=_limit_names(log.partial_tags),
        zeroed_metrics=_limit_names(log.zeroed_metrics),
        cluster_by=log.cluster_by,
        test_id=options.test_id,
    )
    trial_hashes = [] if log.is_worker_named else _hash_replicates(log)
    shard = [] if log.is_worker_named else [sorted(log.selected_scores), trial_hashes]
    return ImportDescription(
        version=1,
        definition=_remove_waived_fields(definition, options),
        shard_hash=None if log.is_worker_named else hash_content(shard)[:16],
        trial_hashes=trial_hashes,
        first_retry_time=log.first_retry_time,
        may_be_summary=log.may_be_summary,
        field_sketches=list(log.field_sketches),
        has_planned_repeats=options.has_planned_repeats or log.has_planned_repeats,
        manifest_keys=log.manifest_keys if log.kind == "Inspect AI log" else [],
    )


def describe_import(log: ImportedLog, options: ImportOptions) -> ImportDescription:
    """Return what the records of `log` say about their scores."""
    description = _describe_scores(log, options)
    if log.exported_description:
        return description
    digests = _collect_identities(log, options).select_digests(log.max_digest_count)
    return msgspec.structs.replace(description, sample_digests=digests)


def define_log_scores(log: ImportedLog, options: ImportOptions) -> DefinedScores:
    """Return the selected metric of `log`, as its records would define it."""
    description = _describe_scores(log, options)
    return DefinedScores(
        log.file_name,
        description.definition,
        log.selected_scores,
        description.sample_digests.items(),
        log.metric,
        identities=None if log.exported_description else _collect_identities(log, options),
    )


def _define_legacy_metric(scorer: object, scores: Mapping[str, object]) -> dict[str, object]:
    """Return the fields of a definition that say which metric 0.3.0 copied to `DEFAULT_METRIC`."""
    values = (
        msgspec.json.decode(item) if isinstance(item, msgspec.Raw) else item
        for item in scores.values()
    )
    tests = [item for item in values if isinstance(item, Mapping)]
    names = set[str]().union(*tests)
    if isinstance(scorer, str) and scorer in names:
        return {"source_metrics": {DEFAULT_METRIC: scorer}}
    different = {
        name
        for name in (names if DEFAULT_METRIC in names else ())
        if any(test.get(name) != test.get(DEFAULT_METRIC) for test in tests)
    }
    equal = names - different - {DEFAULT_METRIC}
    return {
        "source_metrics": {DEFAULT_METRIC: equal.pop() if len(equal) == 1 else None},
        "excluded_metrics": sorted(different),
    }


def read_import_description(
    metadata: Mapping[str, Any], scores: Collection[str]
) -> ImportDescription | None:
    """Return the description of a record, or None if it was not imported."""
    fields = metadata.get(IMPORT_FIELD)
    if (
        fields is None
        and LEGACY_IMPORT_FIELD in metadata
        and metadata.keys() & {"reducer", "filter"}
    ):
        assert isinstance(scores, Mapping)
        definition = {
            "kind": "Inspect AI log" if "scorer" in metadata else "harness samples file",
            "is_task_certain": False,
            "model": metadata.get("model"),
            **_define_legacy_metric(metadata.get("scorer"), scores),
            "reducer": metadata.get("reducer") or metadata.get("filter"),
        }
        # As its own task, so that only records with the same tests are compared.
        fields = {"version": 1, "definition": definition | {"task": definition["reducer"]}}
    if not (isinstance(fields, dict) and "definition" in fields):
        return None
    try:
        return msgspec.convert(fields, ImportDescription)
    except msgspec.ValidationError as error:
        raise InvalidRecordError(f"metadata[{IMPORT_FIELD!r}] is invalid: {error}") from None


class ImportSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The outcome of `ImportedRecords`. The methods take the `name` of the run or the files."""

    # A definition, its first worker, its tests and their digests.
    groups: list[tuple[ScoreDefinition, str, set[str], set[tuple[str, str]]]] = []
    unequal_trial_counts: tuple[int, int] | None = None
    gap_predicates: list[str] = []
    possible_reruns: list[tuple[str, str]] = []
    marked_surplus_count: int | None = None  # the surplus workers of the run that was exported
    revised_worker_id: str | None = None  # this and the next are those of `AttemptVersions`
    retried_worker_id: str | None = None
    lost_tags: list[str] = []  # of `list_lost_tags`
    text_fields: list[str] = []  # the sketched fields that are no measurements

    def list_scores(self, name: str, metric: str) -> list[DefinedScores]:
        """Return the scores of each definition, where `metric` is the one that is pooled."""
        return [
            DefinedScores(
                f"{name} (worker {worker})",
                definition,
                tests,
                digests,
                metric,
                self.unequal_trial_counts,
                revised_worker_id=self.revised_worker_id,
            )
            for definition, worker, tests, digests in self.groups
        ]

    def describe_lost_tags(self, cluster_by: str | None) -> str | None:
        """Return the problem of the `lost_tags` that matter under `cluster_by`, and its remedy."""
        # If the caller has named the clusters, a measurement is not one of them.
        names = [name for name in self.lost_tags if cluster_by is None or name in self.text_fields]
        if not names or cluster_by == NO_CLUSTERS:
            return None
        return (
            f"the field {format_names(names)} groups tests of several submissions, and "
            "some of them did not keep it as a tag, so the interval may be too narrow; submit all "
            "files in one command, to this run if it is open"
        )

    def list_gaps(self, name: str, result: Result | None = None) -> list[str]:
        """Return what the records lack. Only without a run do their marks count surplus workers."""
        surplus_count = None if result and result.run_id else self.marked_surplus_count
        if result and result.expected_workers:
            surplus_count = max(0, result.worker_count - result.expected_workers)
        gaps = [f"{name} {predicate}" for predicate in self.gap_predicates]
        if surplus_count is not None and len(self.possible_reruns) > surplus_count:
            gaps.append(
                f"{name} may lack expected workers: {format_names(self.possible_reruns[0])} hold "
                "the same tests, and without `runs submit --worker-id` they may be reruns of one "
                "job"
            )
        return gaps


class ImportedRecords:
    """Collects the descriptions in the records of a run or of record files."""

    def __init__(self, name: str) -> None:
        self.name = name
        self._surplus_counts: set[int] = set()
        # By encoded definition: the definition, its first worker, its tests and their digests.
        self._groups: dict[bytes, tuple[ScoreDefinition, str, set[str], set[tuple[str, str]]]] = {}
        self._workers, self.tables = SubmittedWorkers(), SubmittedTables()
        self._absent_logs: set[AbsentLog] = set()
        self._start_times: dict[str, int] = {}  # of the latest log with each manifest key
        self._versions = AttemptVersions()
        self._field_sketches: set[FieldSketch] = set()
        self._split_workers: dict[tuple[str, int, Execution], set[str]] = defaultdict(set)
        self._executions: dict[tuple[str, int], set[Execution]] = defaultdict(set)

    def __bool__(self) -> bool:
        return bool(self._groups)

    def add_record(
        self,
        worker_id: str,
        scores: Collection[str],
        metadata: Mapping[str, Any],
        trial: str | None,
        retry: int,
        further_digests: Iterable[tuple[str, str]] = (),
    ) -> None:
        """Add a record, unless it was not imported.

        `scores` is a mapping, or only the test IDs. `needs_scores` then says whether those suffice.
        """
        if (description := read_import_description(metadata, scores)) is None:
            return
        mark = str(metadata.get(SURPLUS_EXPORT_FIELD))[:18]
        if mark.isdecimal():
            self._surplus_counts.add(int(mark))
        definition = description.definition
        _, _, all_test_ids, digests = self._groups.setdefault(
            msgspec.json.encode(definition), (definition, worker_id, set(), set())
        )
        all_test_ids.update(scores)
        digests.update(description.sample_digests.items(), further_digests)
        self._workers.add_record(worker_id, scores, description, trial, retry)
        self.tables.add_record(worker_id, scores, description, trial, retry)
        self._absent_logs.update(description.absent_logs)
        self._versions.add_record(worker_id, scores, description, trial, retry)
        self._field_sketches.update(description.field_sketches)
        start_time = 0 if description.absent_logs else retry  # The retry of a mark is no time.
        for key in description.manifest_keys:
            self._start_times[key] = max(start_time, self._start_times.get(key, 0))
        execution = Execution(trial, retry)
        if description.execution_count > 1:
            self._executions[worker_id, description.execution_count].add(execution)
        if description.test_count:
            self._split_workers[worker_id, description.test_count, execution].update(scores)

    def add_stored_record(self, stored: bytes) -> None:
        """Add a record in its stored form, unless it was not imported."""
        if may_be_imported(stored):
            record = Record.from_stored(stored)
            scores, metadata = record.scores or {}, record.metadata or {}
            self.add_record(record.worker_id, scores, metadata, record.trial, record.retry)

    @property
    def needs_scores(self) -> bool:
        """Whether a check depends on the scores, and not only on the test IDs."""
        return any(item.needs_scores for item in (self._workers, self._versions, self.tables))

    def list_scores(self, metric: str) -> list[DefinedScores]:
        """Return `ImportSummary.list_scores`."""
        return self.build_summary().list_scores(self.name, metric)

    def build_summary(self) -> ImportSummary:
        """Return what gates check of the records so far."""
        gaps = [
            f"has {len(test_ids):,} of the {count:,} tests of worker {worker_id!r}"
            for (worker_id, count, _), test_ids in self._split_workers.items()
            if len(test_ids) < count
        ]
        gaps += [
            f"has {len(found):,} of the {count:,} records of worker {worker_id!r}"
            for (worker_id, count), found in self._executions.items()
            if len(found) < count
        ]
        if conflict := self.tables.describe_conflict():
            gaps.append(conflict)
        elif worker_ids := self._workers.unnumbered_worker_ids:
            gaps.append(
                f"has the tables {format_names(worker_ids)}, which score the same "
                "test and trial differently. If they are repeats, submit them to a new run with "
                "a trial column, or each with its own --worker-id"
            )
        absent_logs = [
            log
            for log in self._absent_logs
            if all(self._start_times.get(key, -1) < log.start_milliseconds for key in log.keys)
        ]
        if names := sorted({log.task for log in absent_logs}):
            gaps.append(
                f"lacks the logs of {format_names(names)}, which a manifest lists or "
                "an unfinished evaluation has announced"
            )
        else:  # While a task runs, its log is expected to lack the streamed scores.
            gaps += self._versions.list_gaps()
        return ImportSummary(
            groups=list(self._groups.values()),
            unequal_trial_counts=self._workers.find_unequal_trial_counts(),
            gap_predicates=gaps,
            possible_reruns=self._workers.list_possible_reruns(),
            marked_surplus_count=min(self._surplus_counts, default=None),
            revised_worker_id=self._versions.revised_worker_id,
            retried_worker_id=self._versions.retried_worker_id,
            lost_tags=list_lost_tags(self._field_sketches),
            text_fields=sorted({x.name for x in self._field_sketches if not x.is_numeric}),
        )
