"""Opens the arguments of a command as runs or files, and checks that they can be compared."""

from __future__ import annotations

import contextlib
import dataclasses
import re
import resource
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Any

from forkline.cli.import_selection import ImportSelection
from forkline.cli.options import ConnectionOptions
from forkline.cli.sources.file_source import FileSource
from forkline.cli.sources.roster_files import read_roster_file
from forkline.cli.sources.run_source import RunSource
from forkline.cli.sources.source_options import Source, list_logs, resolve_arguments
from forkline.cli.views.text import print_diagnostic
from forkline.client import Client
from forkline.errors import (
    InvalidRequestError,
    RunNotFoundError,
    UnreachableError,
)
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.schema import (
    RUN_ID_PATTERN,
    SIDE_OPTION_NAMES,
    RunInfo,
)

if TYPE_CHECKING:  # A gate on runs loads no importer.
    from forkline.analysis.input_groups import InputGroup
    from forkline.importers import ImportOptions


MIN_MEMORY_LIMIT_BYTES = 2**28
FILE_SUFFIXES = (
    ".json",
    ".jsonl",
    ".ndjson",
    ".eval",
    ".csv",
    ".tsv",
    ".parquet",
    ".gz",
    ".archive",
)


def is_file_argument(argument: str) -> bool:
    """Return whether an argument that may be a run ID or a file certainly names a file.

    A run ID cannot hold a slash, so ./NAME selects a file of any name.
    """
    is_record_file = argument.lower().endswith(FILE_SUFFIXES) and Path(argument).is_file()
    return is_record_file or not re.fullmatch(RUN_ID_PATTERN, argument)


def _align_metrics(sources: Sequence[Source], given_metric: str | None) -> None:
    """Give the logs' selected metric the name under which the other side has its own."""
    from forkline.importers.model.import_options import format_names

    logs = list_logs(sources)
    names, source_names = {log.metric for log in logs}, {log.source_metric for log in logs}
    run_names = set()
    for source in sources:
        if isinstance(source, RunSource) and given_metric not in (held := source.result.metrics):
            # The logs were read with the metric of a run that declares one.
            common_name = source_names if len(source_names) == 1 else ()
            candidates = [] if source.run.metric else [*common_name, *sorted(names)]
            if name := next(filter(held.__contains__, candidates), source.result.metric):
                run_names.add(name)
    if not names or len(names | run_names) == 1:
        return
    all_names = sorted((source_names if run_names else names) | run_names)
    # An unnamed metric stands for the only metric of a file, and not for each of several.
    is_one_of_several = given_metric and any(len(log.scores) > 1 for log in logs)
    has_named_scores = any(x.result.metrics for x in sources if isinstance(x, RunSource))
    is_ambiguous = is_one_of_several and (has_named_scores or not run_names)
    if (is_ambiguous or len({*all_names} - {DEFAULT_METRIC}) > 1) and (
        given_metric != DEFAULT_METRIC
    ):
        raise InvalidRequestError(
            f"the inputs have the metrics {format_names(all_names)}; choose one that both have "
            f"with --metric, or pass --metric {DEFAULT_METRIC} if these are one metric"
        )
    if len(all_names) > 1:
        print_diagnostic(f"the metrics {format_names(all_names)} are compared as one")
    for source in sources:
        if isinstance(source, FileSource):
            source.files.alias_metric(min(run_names, default=DEFAULT_METRIC))


def _check_definitions(sources: Sequence[Source], options: ImportOptions) -> None:
    """Refuse a source that mixes measurements, or two sources that measure different things."""
    from forkline.importers.checks.definition_checks import (
        check_compared_scores,
        check_pooled_scores,
    )

    metric = min((log.metric for log in list_logs(sources)), default=options.metric)
    sides = [source.read_defined_scores(metric, options.allow_incomplete) for source in sources]
    for parts in sides:
        check_pooled_scores(parts, options)
    if len(sides) > 1:
        check_compared_scores(list(chain.from_iterable(sides)), options)


def _check_memory_limits() -> None:
    """Refuse a limit under which OpenBLAS ends the process with 1, the code of a failed gate."""
    for option, limit in (("-v", resource.RLIMIT_AS), ("-d", resource.RLIMIT_DATA)):
        if 0 <= (size := resource.getrlimit(limit)[0]) < MIN_MEMORY_LIMIT_BYTES:
            raise InvalidRequestError(
                f"`ulimit {option}` must be at least {MIN_MEMORY_LIMIT_BYTES // 1024} KiB, "
                f"got {size // 1024}"
            )


def _find_run(client: Client, name: str) -> RunInfo | None:
    """Return the run `name`, or None if there is no such run but a file of that name."""
    try:
        run = client.get_run(name)
    except (RunNotFoundError, UnreachableError) as error:
        if Path(name).exists():
            if isinstance(error, UnreachableError):
                print_diagnostic(f"no cluster is reachable, so {name} is read as a file")
            return None
        if name.lower().endswith(FILE_SUFFIXES):
            raise InvalidRequestError(f"{name}: no such file, and as a run: {error}") from None
        raise
    if Path(name).exists():
        kind = "directory" if Path(name).is_dir() else "file"
        raise InvalidRequestError(
            f"{name!r} is both a run and a {kind}; pass ./{name} for the {kind}, or change the "
            "working directory for the run"
        )
    return run


@contextlib.contextmanager
def open_sources(
    sides: Sequence[Sequence[str]],
    connection: ConnectionOptions,
    selection: ImportSelection,
    arguments: dict[str, Any],
    allow_incomplete: bool,
    roster_path: Path | None = None,
    selectors: Mapping[int, Mapping[str, str]] | None = None,
    groups: Sequence[InputGroup] = (),
) -> Iterator[list[Source]]:
    """Yield a source for each of `sides`: one run ID, or files. Those of `groups` follow.

    `selectors` has the conditions that choose a model or run of a side's files, by its index.
    The cluster is contacted only if a name may be a run ID. Logs are read with the metric and
    clusters of a run on the other side. Leaving the block checks what the records that it has read
    say about their scores, so print a decision only after it.
    """
    _check_memory_limits()
    with contextlib.ExitStack() as stack:
        runs: dict[int, RunSource] = {}
        client = None
        for index, (name, *others) in enumerate(sides):
            if not others and not is_file_argument(name):
                client = client or stack.enter_context(connection.open_client())
                if run := _find_run(client, name):
                    runs[index] = RunSource(client, run)
        has_file_options = selection != ImportSelection() or roster_path or selectors or groups
        if len(runs) == len(sides) and not has_file_options:
            yield list(runs.values())  # Their cluster checks their definitions.
            return
        from forkline.importers.model.run_labels import TEST_ID_LABEL, apply_run_labels

        declared = resolve_arguments(arguments, list(runs.values()))
        run_arguments = {k: v for k, v in declared.items() if k not in SIDE_OPTION_NAMES}
        options = selection.build_options(arguments, allow_incomplete, run_arguments)
        for item in runs.values():
            options = apply_run_labels(options, item.run.labels)
        files, selectors = {}, dict(selectors or {})
        for index in sorted(set(range(len(sides))) - runs.keys()):
            selector = selectors.pop(index, {})
            own = dataclasses.replace(options, where={**options.where, **selector})
            source = FileSource(sides[index], own, allow_unused_options=True)
            files[index] = stack.enter_context(source)
            source.check_selector(selector)
        for index, group in enumerate(groups, start=len(sides)):
            own = dataclasses.replace(options, allow_unscored=True)
            files[index] = stack.enter_context(FileSource((), own, True, group=group))
        for selector in selectors.values():
            raise InvalidRequestError(f"{dict(selector)} selects rows of a side that is no table")
        if roster_path and not files:
            raise InvalidRequestError(
                f"--roster applies only to files, got {str(roster_path)!r} for runs, which have "
                "the roster that they were created with"
            )
        roster = read_roster_file(roster_path) if roster_path else None
        for source in files.values():
            source.set_roster(roster)
        sources = [runs.get(index) or files[index] for index in range(len(runs) + len(files))]
        kinds = {kind for item in files.values() for kind in item.files.kinds}
        # --test-id content also settles the identities in records that were imported earlier.
        has_exports = any(log.exported_description for log in list_logs(sources))
        is_used = options.test_id == "content" and (runs or has_exports or "record file" in kinds)
        # --test-id name does so for runs that have named their tests, as live ones do.
        labels = {item.run.labels.get(TEST_ID_LABEL) for item in runs.values()}
        is_used = is_used or (options.test_id == "name" and labels == {"name"})
        (dataclasses.replace(options, test_id=None) if is_used else options).check_options_used(
            kinds
        )
        _align_metrics(sources, arguments.get("metric"))
        yield sources
        _check_definitions(sources, options)
