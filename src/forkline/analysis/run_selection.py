"""Which of the selected runs of a cluster an analysis takes, in the order of their creation."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

from forkline.analysis.gate_queries import AnalyzedRun, OmittedLateRecords
from forkline.errors import ConflictError, InvalidRequestError, NotFoundError
from forkline.gates.exports import get_run_arguments
from forkline.request_validation import apply_overrides
from forkline.schema import (
    AMENDED_LABEL,
    CHANGES_LABEL,
    LATE_COUNT_LABELS,
    ORIGINAL_LABEL,
    RUN_ID_PATTERN,
    RunInfo,
)

KnownRuns: TypeAlias = Mapping[str, RunInfo | None]  # by ID; None if the run has never existed


class MatchedRun(NamedTuple):
    """A run that an analysis takes."""

    info: RunInfo
    replaced_ids: tuple[str, ...] = ()  # the matching runs that this amendment replaces
    unknown_original_id: str | None = None  # set if the creation time of its original is unknown
    omitted_late_records: tuple[OmittedLateRecords, ...] = ()  # see `add_omitted_late_records`

    def build_analyzed_run(
        self, given: Mapping[str, Any], order_by: str | None = None, is_ordered: bool = False
    ) -> AnalyzedRun:
        """Return the run with its label `order_by` as the step. An unsealed run has an error.

        `given` has the caller's options of the method. `is_ordered` says that the order matters.
        """
        run, error = self.info, None
        if run.state != "sealed":
            error = ConflictError(f"run {run.run_id!r} is {run.state}")
        elif self.unknown_original_id and is_ordered and not order_by:
            error = ConflictError(
                f"run {run.run_id!r} amends the unknown run {self.unknown_original_id!r}, so it "
                "has no position; pass --order-by"
            )
        step = run.labels.get(order_by) if order_by else None
        declared = omit_given_options(get_run_arguments(run), given)
        return AnalyzedRun(
            run.run_id, step, error, declared, self.replaced_ids, self.omitted_late_records
        )


def omit_given_options(declared: Mapping[str, Any], given: Mapping[str, Any]) -> dict[str, Any]:
    """Return the `declared` options of the method that the `given` ones leave in effect."""
    given = {name: value for name, value in given.items() if value is not None}
    return {name: x for name, x in apply_overrides(declared, given).items() if name not in given}


def check_selection(run_ids: Sequence[str], is_filtered: bool) -> None:
    """Raise `InvalidRequestError` unless either distinct `run_ids` or a filter select the runs."""
    is_list = isinstance(run_ids, Collection) and not isinstance(run_ids, str)
    is_valid = (is_list and all(isinstance(x, str) for x in run_ids)) or run_ids is None
    if not is_valid or bool(run_ids) == is_filtered:
        raise InvalidRequestError(
            f"expected either a list of run IDs or a filter such as a label, got {run_ids!r:.200} "
            f"and {'a' if is_filtered else 'no'} filter"
        )
    if repeated := [name for name, count in Counter(iter(run_ids or ())).items() if count > 1]:
        raise InvalidRequestError(f"{repeated[0]!r} is given twice")


def check_matches(runs: Sequence[RunInfo], labels: Mapping[str, str], prefix: str | None) -> None:
    """Raise `NotFoundError` if the filter has selected no `runs`."""
    if not runs:
        conditions = [f"{name}={value}" for name, value in labels.items()]
        conditions += [f"the prefix {prefix!r}"] if prefix else []
        raise NotFoundError(f"no run matches {' and '.join(conditions) or 'the filter'}")


def list_unread_ancestors(known_runs: KnownRuns) -> list[str]:
    """Return the run IDs that amendments among `known_runs` name, and that it does not have."""
    named_ids = {x for run in known_runs.values() if run for x in _list_named_ancestors(run)}
    return sorted(x for x in named_ids - known_runs.keys() if re.fullmatch(RUN_ID_PATTERN, x))


def _list_named_ancestors(run: RunInfo) -> list[str]:
    """Return the source of a sealed amendment, and then the first original if that is another."""
    if run.state != "sealed" or not run.labels.get(AMENDED_LABEL):
        return []
    return list(filter(None, map(run.labels.get, (AMENDED_LABEL, ORIGINAL_LABEL))))


def _trace_amendments(run_id: str, known_runs: KnownRuns) -> list[str]:
    """Return `run_id` and its ancestors, with the first original last."""
    chain = [run_id]
    while (run := known_runs.get(chain[-1])) and (named_ids := _list_named_ancestors(run)):
        source = known_runs.get(named_ids[0])
        # The deletion of a run removes its labels.
        parent_id = named_ids[0] if source and source.state != "deleted" else named_ids[-1]
        if parent_id in chain:  # Edited labels can form a cycle.
            return [run_id]
        chain.append(parent_id)
    return chain


def remove_amended_runs(runs: Sequence[RunInfo], known_runs: KnownRuns) -> list[MatchedRun]:
    """Return `runs` by creation time. The last sealed amendment takes its original's position.

    `known_runs` has `runs` and their ancestors. Without its original, an amendment does not move.
    """
    chains = {run.run_id: _trace_amendments(run.run_id, known_runs) for run in runs}
    amended_ids = {run_id for chain in chains.values() for run_id in chain[1:]}
    versions_by_original = defaultdict[str, list[RunInfo]](list)
    for run in sorted(runs, key=lambda x: (x.run_id not in amended_ids, x.created_at, x.run_id)):
        versions_by_original[chains[run.run_id][-1]].append(run)
    selected = {}
    for original_id, (*replaced, latest) in versions_by_original.items():
        original = known_runs.get(original_id)
        selected[(original or latest).created_at, original_id] = MatchedRun(
            latest, tuple(run.run_id for run in replaced), None if original else original_id
        )
    return [selected[key] for key in sorted(selected)]


def list_replaced_late_runs(matches: Sequence[MatchedRun], known_runs: KnownRuns) -> list[str]:
    """Return the IDs of the runs that `matches` replace, and that have late records."""
    replaced = (known_runs[run_id] for match in matches for run_id in match.replaced_ids)
    return [run.run_id for run in replaced if run and run.has_late_records]


def add_omitted_late_records(
    match: MatchedRun, known_runs: KnownRuns, late_counts: Mapping[str, int]
) -> MatchedRun:
    """Return `match` with the late records that reached the runs it replaces after their copy.

    `late_counts` has the current number of late records of each of `list_replaced_late_runs`.
    """
    chain = list(
        filter(None, map(known_runs.get, _trace_amendments(match.info.run_id, known_runs)))
    )
    omitted = []
    for run in filter(None, map(known_runs.get, match.replaced_ids)):
        copied_count, is_exact = _count_copied_late_records(run, chain)
        if (count := late_counts.get(run.run_id, 0) - copied_count) > 0:
            omitted.append(OmittedLateRecords(run.run_id, count, is_exact))
    return match._replace(omitted_late_records=tuple(omitted))


def _count_copied_late_records(run: RunInfo, chain: Sequence[RunInfo]) -> tuple[int, bool]:
    """Return how many late records of `run` the amendments of `chain` have added or excluded.

    The second value is False if that is only a lower bound.
    """
    for amendment in chain:
        for id_label, count_label in LATE_COUNT_LABELS.items():
            text = amendment.labels.get(count_label, "")
            if amendment.labels.get(id_label) == run.run_id and text.isdecimal():
                return int(text), True
    # Releases before 0.6.0 stored no count. Without exclusions, it is the growth of the copy.
    copy = next((x for x in chain if x.labels.get(AMENDED_LABEL) == run.run_id), None)
    if not (copy and copy.received_count and run.received_count):
        return 0, run not in chain  # No record of another branch of amendments was copied.
    has_no_exclusion = re.search(r"\b0 workers excluded", copy.labels.get(CHANGES_LABEL, ""))
    return max(0, copy.received_count - run.received_count), bool(has_no_exclusion)
