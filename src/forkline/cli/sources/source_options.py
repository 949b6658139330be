"""Combines the options of a command with those that its sources declare."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import chain
from typing import TYPE_CHECKING, Any

from forkline.cli.sources.file_source import FileSource
from forkline.cli.sources.run_source import RunSource
from forkline.errors import (
    InvalidRequestError,
)
from forkline.request_validation import apply_overrides, build_pooling_options
from forkline.schema import (
    DESIGN_OPTION_NAMES,
    SIDE_OPTION_NAMES,
    PoolingOptions,
)

if TYPE_CHECKING:  # A gate on runs loads no importer.
    from forkline.importers.model.imported_log import ImportedLog


Source = FileSource | RunSource


def resolve_arguments(given: dict[str, Any], sources: Sequence[Source]) -> dict[str, Any]:
    """Return the `given` options of the method, and for the others what the `sources` declare."""
    declared: dict[str, Any] = {}
    for declaration in chain.from_iterable(item.list_declarations() for item in sources):
        for name, value in declaration.items():
            if name in DESIGN_OPTION_NAMES and len(sources) > 1:
                continue  # Each side of a comparison keeps its own.
            first = declared.setdefault(name, value)
            if name == "score_range" and isinstance(first, dict) and isinstance(value, dict):
                value, first = first | value, value | first
                declared[name] = value
            if first != value and name not in given:
                option = "--" + name.replace("_", "-").replace("kinds", "kind")
                raise InvalidRequestError(
                    f"the inputs have the {name} {first!r} and {value!r}; choose with {option}"
                )
    # --metric may give a log's metric by another name, such as that of its scorer.
    log_metrics = {log.metric for log in list_logs(sources)}
    arguments = apply_overrides(declared, given)
    return arguments | ({"metric": log_metrics.pop()} if len(log_metrics) == 1 else {})


def resolve_local_arguments(given: dict[str, Any], sources: Sequence[Source]) -> dict[str, Any]:
    """Return `resolve_arguments`, and declare shards if the one source is one evaluation's files.

    A run must not store that declaration, because it can take the records of further workers.
    For two `sources`, the SIDE_OPTION_NAMES are only those `given`; see `build_local_options`.
    """
    arguments, (source, *others) = resolve_arguments(given, sources), sources
    if others:
        return {k: v for k, v in arguments.items() if k in given or k not in SIDE_OPTION_NAMES}
    are_shards = isinstance(source, FileSource) and source.files.is_split_evaluation
    return ({"branch_depth": 0} if are_shards else {}) | arguments


def _resolve_side_arguments(source: Source, arguments: dict[str, Any]) -> dict[str, Any]:
    own = resolve_local_arguments(arguments, [source])
    return {name: own[name] for name in SIDE_OPTION_NAMES if name in own}


def build_local_options(sources: Sequence[Source], arguments: dict[str, Any]) -> PoolingOptions:
    """Return the options with which this process pools one source, or compares two."""
    if len(sources) == 1:
        return build_pooling_options(**arguments)
    sides = [_resolve_side_arguments(source, arguments) for source in sources]
    if sides[0].get("fixed_kinds") == sides[1].get("fixed_kinds"):  # as in the cluster
        arguments = arguments | {"fixed_kinds": sides[0].get("fixed_kinds")}
    return build_pooling_options(**arguments, sides=sides)


def collect_test_names(sources: Sequence[Source]) -> dict[str, str]:
    """Return the task and sample ID of each test of a log, by test ID."""
    return {test_id: name for log in list_logs(sources) for test_id, name in log.test_names.items()}


def list_logs(sources: Sequence[Source]) -> list[ImportedLog]:
    """Return the eval logs and tables of all `sources` that are files."""
    return [log for item in sources if isinstance(item, FileSource) for log in item.files.logs]
