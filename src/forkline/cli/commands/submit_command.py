"""`forkline runs submit`."""

import contextlib
import dataclasses
import sys
from typing import TYPE_CHECKING, Annotated, Any

import typer

from forkline.cli.import_selection import ImportSelection
from forkline.cli.method_selection import MethodSelection
from forkline.cli.options import (
    AllowIncompleteFlag,
    ConnectionOptions,
    Files,
    JsonFlag,
    RunId,
    parse_assignments,
)
from forkline.cli.sources.roster_files import RosterPath, read_roster_file, read_sidecar
from forkline.cli.views.output import print_outcome, print_result
from forkline.cli.views.text import format_count, print_diagnostic
from forkline.errors import (
    ConflictError,
    ForbiddenError,
    InvalidRecordError,
    InvalidRequestError,
    RunExistsError,
    RunNotFoundError,
)
from forkline.gates.export_options import format_method_options
from forkline.records.record_layout import DEFAULT_METRIC

if TYPE_CHECKING:
    from forkline.cli.sources.file_source import FileSource
    from forkline.client import Client
    from forkline.importers import ImportOptions
    from forkline.importers.checks.score_definition import DefinedScores
    from forkline.schema import Roster, RunInfo


def submit_files(
    run_id: RunId,
    files: Files,
    connection: ConnectionOptions,
    method: MethodSelection,
    selection: ImportSelection,
    create: Annotated[
        bool, typer.Option("--create", help="Create the run for these files unless it exists.")
    ] = False,
    seal: Annotated[bool, typer.Option("--seal", help="Then seal it.")] = False,
    worker_id: Annotated[
        str | None,
        typer.Option(help="The worker of the logs and tables. A rerun of a job uses the same ID."),
    ] = None,
    labels: Annotated[
        list[str] | None,
        typer.Option("--label", metavar="NAME=VALUE", help="With --create. Repeatable."),
    ] = None,
    roster: RosterPath = None,
    where: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COLUMN=VALUE",
            help="Select a table's model or run, or the logs of one task. Repeatable.",
        ),
    ] = None,
    allow_incomplete: AllowIncompleteFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Submit record files, eval logs or score tables. Repeating the same command is harmless."""
    from forkline.cli.sources.file_source import FileSource
    from forkline.cli.sources.source_options import resolve_arguments
    from forkline.cli.sources.spool import check_run_constraints, spool_records
    from forkline.cli.views.progress_bar import show_progress
    from forkline.gates.exports import get_run_arguments
    from forkline.importers.model.run_labels import TEST_ID_LABEL, apply_run_labels
    from forkline.live.import_labels import find_record_with_content_ids
    from forkline.live.report_markers import has_report_marker
    from forkline.records.export_mark import remove_export_ids

    given, run_labels = method.build_arguments(), parse_assignments("--label", labels)
    if run_labels and not create:
        raise InvalidRequestError(
            "--label applies only with --create; use `forkline runs label` for an existing run"
        )
    if roster and not create:
        raise InvalidRequestError(
            "--roster applies only with --create; a run keeps the roster that it was created with"
        )
    with connection.open_client() as client, contextlib.ExitStack() as stack:
        run = _find_target_run(client, run_id, create)
        run_roster = read_roster_file(roster) if roster else None
        if run is not None:
            _check_same_run(run, run_labels, run_roster)
        elif create and run_roster is None:
            run_roster = read_sidecar(files)
        run_arguments = get_run_arguments(run) if run else {}
        options = selection.build_options(
            method.build_arguments(where), allow_incomplete, run_arguments
        )
        is_existing_run = run is not None or not create
        options = dataclasses.replace(
            options,
            allow_unscored=is_existing_run,
            worker_id=worker_id,
            expects_later_logs=not seal,
            is_part_of_run=True,  # also for a new run, so that a repetition has the same record IDs
            omits_other_tasks=True,
        )
        options = apply_run_labels(options, run.labels if run else {})
        # A report that never reached its run could not know that the run has content IDs.
        is_marked = not options.test_id and has_report_marker(files, run_id)
        if is_marked and not (run and find_record_with_content_ids(client, run_id)):
            options = apply_run_labels(options, {TEST_ID_LABEL: "name"})
        source = stack.enter_context(FileSource(files, options))
        arguments = resolve_arguments(given, [source])
        _check_worker_id(source, worker_id, run)
        source.check_selector(options.where, allow_task=True)
        if is_existing_run:
            _adapt_to_run(client, source, run, given, arguments, options)
        # A record cannot be taken back, so nothing is sent until every file has proved valid.
        records = source.iterate_records(allow_empty=is_existing_run and allow_incomplete)
        if not allow_incomplete:
            # Only whole exports pass the check below. A run keeps one copy of each record, so the
            # IDs of overlapping exports would make it seem to hold a part of one.
            records = map(remove_export_ids, records)
        declared = arguments if run is None and create else run_arguments
        records = check_run_constraints(
            records,
            declared.get("score_range"),
            run is not None and run.require_scores,
            declared.get("metric"),
        )
        record_count, batches = stack.enter_context(spool_records(records))
        source.files.allows_late_gaps = True  # The stored records keep that mark.
        source.files.allows_absent_logs = not seal
        source.check_complete(allow_incomplete)
        for sentence in () if seal else source.files.describe_absent_logs():
            print_diagnostic(f"{sentence}; gates refuse the run until it has them")
        if omission := source.describe_omitted_options(given, arguments | run_arguments):
            if run is None and create:
                raise InvalidRequestError(omission)
            print_diagnostic(f"{omission} to a gate on run {run_id}", "warning")
        if run is None and create:
            _create_run(client, run_id, arguments, run_labels, run_roster)
        if run is not None and source.files.logs:
            _check_against_records(client, run, source, options)
        _label_run(client, run_id, source, run, options)
        with show_progress("Submitting", record_count) as set_progress:
            try:
                record_ids = client.submit_batches(run_id, batches, on_progress=set_progress)
            except InvalidRecordError as error:  # A submit token cannot read the run's constraints.
                message = f"{error}; run {run_id!r} may have stored other records of these files"
                raise type(error)(message, **error.details) from None
        record_ids = sorted(set(record_ids))
        message = f"Submitted {format_count(len(record_ids), 'distinct record')} to {run_id}."
        if seal:
            print(message, file=sys.stderr)
            print_result(client.seal(run_id, allow_incomplete=allow_incomplete), as_json)
        else:
            print_outcome(message, {"run_id": run_id, "record_ids": record_ids}, as_json)


def _find_target_run(client: "Client", run_id: str, create: bool) -> "RunInfo | None":
    """Return the run, or None if it is to be created or the token may only submit."""
    missing_errors = (RunNotFoundError,) if create else ()
    with contextlib.suppress(ForbiddenError, *missing_errors):
        return client.get_run(run_id)
    return None


def _check_worker_id(source: "FileSource", worker_id: str | None, run: "RunInfo | None") -> None:
    """Refuse a `worker_id` that no file took. Without it, each execution of a job has its own."""
    logs = [log for log in source.files.logs if not log.is_worker_named]
    if worker_id is not None:
        if all(log.worker_id != worker_id for log in source.files.logs):
            raise InvalidRequestError(
                f"--worker-id {worker_id!r} applies to none of the inputs; they name their workers"
            )
    elif logs and run and run.expected_workers:
        print_diagnostic("the run counts its workers; pass --worker-id so that a rerun counts once")
    elif run and any(log.kind == "table" and not log.replicate_keys for log in logs):
        print_diagnostic("pass --worker-id if other submissions have tables of the same tests")


def _check_against_records(
    client: "Client", run: "RunInfo", source: "FileSource", options: "ImportOptions"
) -> None:
    """Refuse logs that contradict the run's first records. A gate checks all of its records."""
    from forkline.cli.sources.run_imports import probe_run_imports
    from forkline.importers.checks.definition_checks import check_pooled_scores, check_worker_jobs
    from forkline.importers.log_records import encode_logs

    parts = source.files.list_defined_scores()
    imports = probe_run_imports(client, run)
    summary = imports.build_summary()
    stored_parts = summary.list_scores(imports.name, parts[0].metric)
    if parts[0].metric == DEFAULT_METRIC:
        _select_unaliased_metrics(stored_parts, parts)
        if run.metric is None:
            _select_source_metrics(stored_parts, parts)
    check_pooled_scores([*stored_parts, *parts], options)
    if not options.has_planned_repeats:
        check_worker_jobs(summary, source.files.logs)
    has_times = any(log.first_retry_time is not None for log in source.files.logs)
    if has_times and not imports.tables.unordered_worker_id:
        for stored in encode_logs(source.files.logs, options):
            imports.add_stored_record(stored)
        if imports.tables.unordered_worker_id:
            raise ConflictError(
                f"with these files, {imports.name} {imports.tables.describe_conflict()}"
            )


def _select_unaliased_metrics(
    stored_parts: list["DefinedScores"], parts: list["DefinedScores"]
) -> None:
    """Select the only metric of the `stored_parts` whose tests get their alias from `parts`.

    A live evaluation adds the alias `DEFAULT_METRIC` last, so an outage leaves records without it.
    """
    unaliased_parts = [
        part
        for part in stored_parts
        if part.definition.kind == "Inspect AI log" and len(part.definition.offered_metrics) == 1
        if DEFAULT_METRIC not in part.definition.source_metrics
    ]
    test_ids = {test_id for part in parts if unaliased_parts for test_id in part.test_ids}
    for part in unaliased_parts:
        if test_ids.issuperset(part.test_ids):
            part.metric = part.definition.offered_metrics[0]


def _select_source_metrics(
    stored_parts: list["DefinedScores"], parts: list["DefinedScores"]
) -> None:
    """Select in the `stored_parts` without an alias the metric that `parts` alias in their task."""
    names = {(part.definition.kind, part.definition.task): part.source_metric for part in parts}
    for part in stored_parts:
        definition = part.definition
        name = names.get((definition.kind, definition.task))
        has_default = DEFAULT_METRIC in (*definition.source_metrics, *definition.offered_metrics)
        if name and definition.task and name in definition.offered_metrics and not has_default:
            part.metric = name


def _label_run(
    client: "Client",
    run_id: str,
    source: "FileSource",
    run: "RunInfo | None",
    options: "ImportOptions",
) -> None:
    """Record the files' model and gaps in the run's labels, for later submissions and gates."""
    from forkline.importers.model.run_labels import MODEL_LABEL, build_import_labels
    from forkline.live.import_labels import set_import_labels
    from forkline.schema import GAP_LABEL, MAX_LABEL_LENGTH

    if run is not None and run.state != "open":
        return
    models, gaps = {log.model for log in source.files.logs if log.model}, source.gaps
    labels = run.labels if run else {}
    try:
        if len(models) == 1 and MODEL_LABEL not in labels:
            import_labels = build_import_labels(min(models), options.test_id == "name")
            _check_run_model(source, set_import_labels(client, run_id, import_labels), options)
        if gaps and GAP_LABEL not in labels:
            client.edit_labels(run_id, {GAP_LABEL: gaps[0][:MAX_LABEL_LENGTH]})
    except ForbiddenError:
        if gaps:
            raise ForbiddenError(
                "a partial log must mark its run as incomplete, which needs the role operate"
            ) from None


def _check_same_run(run: "RunInfo", labels: dict[str, str], roster: "Roster | None") -> None:
    """Refuse an existing run without the `labels` or `roster`. It may be of another evaluation."""
    from forkline.records.formats.roster_format import encode_roster

    if roster is not None and encode_roster(roster).digest != run.roster_digest:
        raise ConflictError(f"--roster is not the roster of run {run.run_id!r}; use a new run ID")
    for name, value in labels.items():
        if run.labels.get(name) != value:
            raise ConflictError(
                f"--label {name}={value} does not match run {run.run_id!r}, whose {name} is "
                f"{run.labels.get(name)!r}; use a new run ID, or `forkline runs label`"
            )


def _create_run(
    client: "Client",
    run_id: str,
    arguments: dict[str, Any],
    labels: dict[str, str],
    roster: "Roster | None",
) -> None:
    """Create a run that pools the files as `forkline pool` does."""
    from forkline.gates.exports import get_run_arguments

    try:
        client.create_run(run_id, labels=labels, roster=roster, **arguments)
    except RunExistsError:
        # Another process created it after `_find_target_run`.
        _check_same_run(run := client.get_run(run_id), labels, roster)
        if not arguments.items() <= get_run_arguments(run).items():
            raise


def _has_task_without_alias(client: "Client", run: "RunInfo", source: "FileSource") -> bool:
    """Return whether `run` holds a log's task and metric, and not as `DEFAULT_METRIC` too.

    A live evaluation stores such records. An alias on only the later tests would split the task.
    """
    from forkline.cli.sources.run_imports import probe_run_imports

    metrics = {(log.kind, log.task, log.metric) for log in source.files.logs if log.task}
    if not metrics:
        return False
    return any(
        (definition.kind, definition.task, name) in metrics
        for definition, *_ in probe_run_imports(client, run).build_summary().groups
        if DEFAULT_METRIC not in (*definition.source_metrics, *definition.offered_metrics)
        for name in definition.offered_metrics
    )


def _has_all_tests_with_alias(client: "Client", run: "RunInfo", source: "FileSource") -> bool:
    """Return whether `run` holds every test of the logs with the alias `DEFAULT_METRIC`.

    The submission may then be a repetition, which needs the alias to keep its record IDs.
    """
    from forkline.cli.sources.run_imports import probe_run_imports

    groups = probe_run_imports(client, run, reads_all=True).build_summary().groups
    aliased_test_ids = {
        test_id
        for definition, _, test_ids, _ in groups
        if DEFAULT_METRIC in definition.source_metrics
        for test_id in test_ids
    }
    return all(aliased_test_ids.issuperset(log.selected_scores) for log in source.files.logs)


def _adapt_to_run(
    client: "Client",
    source: "FileSource",
    run: "RunInfo | None",
    given: dict[str, Any],
    arguments: dict[str, Any],
    options: "ImportOptions",
) -> None:
    """Make the run use the logs' selected metric, and refuse what it would pool wrongly."""
    from forkline.gates.exports import get_run_arguments

    logs, required = source.files.logs, dict(arguments)
    run_arguments = get_run_arguments(run) if run else {}
    if logs and run_arguments.get("metric", DEFAULT_METRIC) == DEFAULT_METRIC:
        del required["metric"]
        # An unscored log that does not declare its keys needs --score-key, as several keys do.
        has_unknown_keys = options.score_key and not any(log.offered_metrics for log in logs)
        has_several = has_unknown_keys or any(len(log.scores) > 1 for log in logs)
        if "metric" in run_arguments or (
            has_several
            and (
                run is None
                or not _has_task_without_alias(client, run, source)
                or _has_all_tests_with_alias(client, run, source)
            )
        ):
            source.files.alias_metric(DEFAULT_METRIC)
    for name, value in required.items():
        if run_arguments.get(name) == value:
            continue
        flags = " ".join(format_method_options({name: value}))
        if run is None:
            print_diagnostic(f"this token cannot read the run; it must be created with {flags}")
        elif name == "score_range" and name not in given:
            if run.score_range is None:
                print_diagnostic(
                    f"the run has no score range; pass {flags} to create or to gate it"
                )
        else:
            raise ConflictError(
                f"these files are pooled with {flags}, but run {run.run_id!r} has the {name} "
                f"{run_arguments.get(name)!r}; create a run with that option, or pass --create "
                "and a new run ID"
            )
    _check_run_model(source, run.labels if run else {}, options)


def _check_run_model(
    source: "FileSource", labels: dict[str, str], options: "ImportOptions"
) -> None:
    """Refuse files of another model than the run's `labels` name."""
    from forkline.importers.model.run_labels import MODEL_LABEL
    from forkline.schema import MAX_LABEL_LENGTH

    models = {log.model[:MAX_LABEL_LENGTH] for log in source.files.logs if log.model}
    run_model = labels.get(MODEL_LABEL)
    if run_model and models - {run_model} and not options.allow_mixed_models:
        raise ConflictError(
            f"the run holds scores of the model {run_model!r}, and these files of "
            f"{min(models - {run_model})!r}; pass --allow-mixed-models to pool them"
        )
