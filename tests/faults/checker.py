"""Holds a history against the guarantees. `python -m tests.faults.checker HISTORY`.

A run is a grow-only set, so set inclusion and real-time order decide everything, and no search for
a linearization is needed. A request without a reply may take effect at any later time, or never.
"""

import argparse
import json
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

import forkline
from tests.faults.history import (
    LOSS_PERIODS_SUFFIX,
    NO_REPLY,
    RESULT_KINDS,
    Kind,
    Operation,
    parse_result,
    read_history,
)
from tests.faults.lifecycle import Guarantee, Period, find_lifecycle_errors
from tests.faults.results import (
    SentRecord,
    compute_digest,
    compute_statistics,
    encode_statistics,
    find_evidence_errors,
    find_field_errors,
    normalize_record,
)

ERROR_CODES = {
    404: "run_not_found",
    410: "run_deleted",
    429: "overloaded",
    503: "unavailable",
    507: "storage_full",
}
SUCCESS_STATUSES: dict[Kind, tuple[int, ...]] = {"create": (200, 201), "delete": (204,)}
CONFLICT_CODES: dict[Kind, str] = {"submit": "run_sealed", "seal": "run_incomplete"}


class Violation(NamedTuple):
    guarantee: Guarantee
    message: str


class View(NamedTuple):
    """A reply that describes a set of records."""

    operation: Operation
    record_ids: frozenset[str] | None  # None: no reply in the history lists the result's records
    result: dict[str, Any] | None  # None: an export

    @property
    def is_sealed(self) -> bool:
        return self.result is not None and self.result["state"] == "sealed"


class RunChecker:
    def __init__(self, operations: list[Operation], loss_periods: Sequence[Period] = ()) -> None:
        self._loss_periods = loss_periods
        self.violations: list[Violation] = []
        self.records: dict[str, SentRecord] = {}
        self.acknowledged_at: dict[str, float] = {}
        self.late_at: dict[str, float] = {}  # when a record was first reported as late
        self.views: list[View] = []
        self._operations = sorted(operations, key=lambda operation: operation.started_at)
        self._config = next((json.loads(o.request) for o in self._select("create")), {})
        self._sent_at: dict[str, float] = {}
        self._ids_by_line: dict[str, str] = {}

    def check(self) -> None:
        for operation in self._select("submit"):
            self._add_submission(operation)
        self._check_statuses()
        self.views = self._build_views()
        late_views = [self._parse_export(o) for o in self._select("late_export", status=200)]
        self._check_inclusion(self.views, self.acknowledged_at)
        self._check_inclusion(late_views, self.late_at)
        self._check_record_counts()
        self._check_progress()
        self._check_statistics()
        self._check_completeness()
        self._check_seal(late_views)
        for error in find_lifecycle_errors(
            self._operations, self._config, self._ids_by_line, self._loss_periods
        ):
            self._report(*error)

    def _report(self, guarantee: Guarantee, operation: Operation, message: str) -> None:
        context = f"{operation.kind} of {operation.run_id} at {operation.url}"
        times = f"{operation.started_at:.3f} to {operation.ended_at:.3f}"
        self.violations.append(Violation(guarantee, f"{context} ({times}): {message}"))

    def _report_ids(
        self, guarantee: Guarantee, operation: Operation, record_ids: Iterable[str], message: str
    ) -> None:
        if record_ids := sorted(record_ids):
            self._report(guarantee, operation, f"{message}: {len(record_ids)}, as {record_ids[0]}")

    def _select(self, *kinds: Kind, status: int | None = None) -> Iterator[Operation]:
        return (o for o in self._operations if o.kind in kinds and status in (None, o.status))

    def _get_record_id(self, line: str) -> str:
        if line not in self._ids_by_line:
            fields = json.loads(line)
            record = forkline.Record.from_dict(fields)
            self._ids_by_line[line] = record.record_id
            self.records.setdefault(record.record_id, SentRecord(record, fields))
        return self._ids_by_line[line]

    def _add_submission(self, operation: Operation) -> None:
        record_ids = [self._get_record_id(line) for line in operation.request.splitlines()]
        for record_id in record_ids if operation.status != 429 else ():  # 429 stores nothing
            self._sent_at.setdefault(record_id, operation.started_at)
        if operation.status not in (200, 409):
            return
        reply = json.loads(operation.response)
        late_ids = set(reply.get("late_record_ids", ()))
        if reply.get("record_ids") != record_ids:
            self._report("contract", operation, "record_ids are not those of the request, in order")
        if bool(late_ids) != (operation.status == 409) or not late_ids <= set(record_ids):
            self._report("contract", operation, f"late_record_ids are {sorted(late_ids)}")
        for record_id in record_ids:
            times = self.late_at if record_id in late_ids else self.acknowledged_at
            times[record_id] = min(operation.ended_at, times.get(record_id, math.inf))

    def _check_statuses(self) -> None:
        creations = [o for o in self._select("create") if o.status in (200, 201)]
        created_at = min((o.ended_at for o in creations), default=math.inf)
        delete_sent_at = min((o.started_at for o in self._select("delete")), default=math.inf)
        for operation in list(self._select("create", status=201))[1:]:
            self._report("contract", operation, "the run was created twice")
        for operation in self._select("list", status=200):
            is_due = created_at < operation.started_at and operation.ended_at < delete_sent_at
            run_ids = [run["run_id"] for run in json.loads(operation.response)["runs"]]
            if run_ids != [operation.run_id] and (is_due or run_ids):
                self._report("durability", operation, f"the list holds {run_ids}")
        for operation in self._operations:
            status = operation.status
            if status == NO_REPLY or status in SUCCESS_STATUSES.get(operation.kind, (200,)):
                continue
            code = CONFLICT_CODES.get(operation.kind) if status == 409 else ERROR_CODES.get(status)
            if code is None or json.loads(operation.response)["code"] != code:
                self._report("contract", operation, f"unexpected {status} {operation.response}")
            elif status == 404 and operation.started_at > created_at:
                self._report("durability", operation, "a created run is not found")
            elif status == 410 and operation.ended_at < delete_sent_at:
                self._report("durability", operation, "the run is deleted, and no client asked")

    def _parse_export(self, operation: Operation) -> View:
        lines = operation.response.splitlines()
        new_lines = set(lines).difference(self._ids_by_line)
        record_ids = [self._get_record_id(line) for line in lines]
        altered_ids = [self._ids_by_line[line] for line in new_lines if self._is_altered(line)]
        self._report_ids("durability", operation, altered_ids, "records differ from those sent")
        copies = [record_id for record_id, count in Counter(record_ids).items() if count > 1]
        self._report_ids("contract", operation, copies, "records exported twice")
        stated_counts = set(re.findall(r'"forkline_export": ?"v1-(\d+)-', operation.response))
        if stated_counts - {str(len(lines))}:
            self._report("contract", operation, f"{len(lines)} records state {stated_counts}")
        return View(operation, frozenset(record_ids), None)

    def _is_altered(self, line: str) -> bool:
        """Equal IDs would hide a field that the package's encoding drops."""
        sent = self.records[self._ids_by_line[line]]
        fields = json.loads(line)
        # `find_lifecycle_errors` checks which exports have these marks.
        marks = {"forkline_incomplete", "forkline_options", "forkline_late_records"}
        marks.add("forkline_workers")
        marks.add("forkline_export")  # `_parse_export` checks its count
        if fields.get("metadata") and fields["metadata"].keys() <= marks:
            del fields["metadata"]
        return normalize_record(fields) != normalize_record(sent.fields)

    def _build_views(self) -> list[View]:
        views = [self._parse_export(operation) for operation in self._select("export", status=200)]
        results = [(o, parse_result(o)) for o in self._select(*RESULT_KINDS, status=200)]
        sets_by_digest = {compute_digest(view.record_ids): view.record_ids for view in views}
        for operation, result in results:
            if operation.kind == "labelled_read":
                record_ids = result.get("record_ids", [])
                digest = compute_digest(record_ids)
                sets_by_digest[digest] = frozenset(record_ids)
                if digest != result["record_set_digest"] or record_ids != sorted(set(record_ids)):
                    self._report("monotonic_reads", operation, "record_ids contradict the digest")
        return views + [
            View(operation, sets_by_digest.get(result["record_set_digest"]), result)
            for operation, result in results
        ]

    def _check_inclusion(self, views: list[View], acknowledged_at: dict[str, float]) -> None:
        """A view holds what was acknowledged or returned before it began, and nothing unsent."""
        returned_at: dict[str, float] = {}
        for view in sorted(views, key=lambda view: view.operation.ended_at):
            for record_id in (view.record_ids or frozenset()).difference(returned_at):
                returned_at[record_id] = view.operation.ended_at
        for operation, record_ids, result in views:
            lost_ids, dropped_ids = (
                {record_id for record_id, time in times.items() if time < operation.started_at}
                for times in (acknowledged_at, returned_at)
            )
            if record_ids is None:
                if result["record_count"] < len(lost_ids | dropped_ids):
                    self._report("monotonic_reads", operation, "record_count is too small")
                continue
            unsent_ids = (
                r for r in record_ids if self._sent_at.get(r, math.inf) > operation.ended_at
            )
            self._report_ids("contract", operation, unsent_ids, "records that no client had sent")
            self._report_ids(
                "durability", operation, lost_ids - record_ids, "acknowledged records are missing"
            )
            self._report_ids(
                "monotonic_reads", operation, dropped_ids - record_ids, "read records are missing"
            )

    def _check_record_counts(self) -> None:
        """The counts also order the results whose records no reply lists."""
        counts = [
            (view.operation, view.result["record_count"] if view.result else len(view.record_ids))
            for view in self.views
        ]
        for operation, count in counts:
            if any(c > count and o.ended_at < operation.started_at for o, c in counts):
                self._report("monotonic_reads", operation, f"record_count fell to {count}")

    def _check_progress(self) -> None:
        """A description counts distinct records, whichever streams hold them."""
        for operation in self._select("describe", status=200):
            count = json.loads(operation.response).get("received_count")
            min_count = sum(time < operation.started_at for time in self.acknowledged_at.values())
            max_count = sum(time < operation.ended_at for time in self._sent_at.values())
            if count is not None and not min_count <= count <= max_count:
                message = f"received_count is {count}, expected {min_count} to {max_count}"
                self._report("contract", operation, message)

    def has_several_groups(self) -> bool:
        """Whether the run's nodes grew by more than the one that a moving archive adds."""
        replies = (o for o in self._select("create", "describe") if o.status in (200, 201))
        counts = [len(json.loads(o.response).get("nodes", ())) for o in replies]
        return max(counts, default=0) > min(counts, default=0) + 1

    def _check_statistics(self) -> None:
        statistics_by_digest: dict[str, str] = {}
        expected_statistics: dict[frozenset[str], str] = {}
        checked_statistics = set()
        for operation, record_ids, result in self.views:
            if result is None or (statistics := encode_statistics(result)) in checked_statistics:
                continue
            checked_statistics.add(statistics)
            first = statistics_by_digest.setdefault(result["record_set_digest"], statistics)
            if statistics != first:
                self._report("determinism", operation, f"got {statistics}, and earlier {first}")
            if record_ids is None or not record_ids <= self.records.keys():
                continue
            records = [self.records[record_id] for record_id in record_ids]
            if record_ids not in expected_statistics:
                expected_statistics[record_ids] = compute_statistics(records, self._config)
            if statistics != (expected := expected_statistics[record_ids]):
                self._report("determinism", operation, f"got {statistics}, expected {expected}")
            for message in find_field_errors(result, records):
                self._report("contract", operation, message)
            for message in find_evidence_errors(result, records, self._config):
                self._report("evidence", operation, message)

    def _check_completeness(self) -> None:
        """Only `allow_incomplete` seals a run that lacks workers; a complete one is sealed."""
        expected_workers = self._config.get("expected_workers") or 1
        for operation in self._select("seal", status=409):
            worker_ids = {
                self.records[record_id].fields["worker_id"]
                for record_id, time in self.acknowledged_at.items()
                if time < operation.started_at
            }
            if len(worker_ids) >= (1 if operation.request else expected_workers):
                self._report("contract", operation, f"refused with {len(worker_ids)} workers")
        for operation, _, result in (view for view in self.views if view.is_sealed):
            seals = [seal for seal in self._select("seal") if seal.started_at < operation.ended_at]
            if not seals and not self._config.get("auto_seal"):
                self._report("contract", operation, "the run is sealed, and no client asked")
            if result["worker_count"] < (1 if any(s.request for s in seals) else expected_workers):
                self._report("contract", operation, f"sealed with {result['worker_count']} workers")

    def _check_seal(self, late_views: list[View]) -> None:
        sealed_views = [view for view in self.views if view.is_sealed]
        if not any(self._select("delete")) and self.acknowledged_at:
            last_operation = self._operations[-1]
            if not any(view.record_ids is not None for view in sealed_views):
                self._report("durability", last_operation, "no sealed set shows the records")
        if not sealed_views:
            return
        first = min(sealed_views, key=lambda view: view.operation.ended_at)
        expected_bytes = _extract_result_bytes(first.operation)
        for operation, _, _ in sealed_views:
            if _extract_result_bytes(operation) != expected_bytes:
                self._report("single_seal", operation, f"differs from {expected_bytes}")
        if first.record_ids is not None:
            self._check_sealed_set(first.operation, first.record_ids, late_views)

    def _check_sealed_set(
        self, seal: Operation, sealed_ids: frozenset[str], late_views: list[View]
    ) -> None:
        """These hold whatever the order of the requests."""
        lost_ids = self.acknowledged_at.keys() - sealed_ids
        self._report_ids("durability", seal, lost_ids, "acknowledged records are not sealed")
        self._report_ids("contract", seal, sealed_ids & self.late_at.keys(), "late, yet sealed")
        for operation, record_ids, _ in self.views:
            unsealed_ids = (record_ids or frozenset()) - sealed_ids
            self._report_ids("monotonic_reads", operation, unsealed_ids, "read, yet not sealed")
        for operation, record_ids, _ in late_views:
            self._report_ids("contract", operation, sealed_ids & record_ids, "late, yet sealed")


def _extract_result_bytes(operation: Operation) -> str:
    """Return the reply's result as it was sent, without `record_ids` or the closing brace."""
    if operation.kind == "explain":
        fields = msgspec.json.decode(operation.response, type=dict[str, msgspec.Raw])
        return bytes(fields["result"]).decode().removesuffix("}")
    result, separator, _ = operation.response.partition(',"record_ids":')
    return result if separator else result.removesuffix("}")


def check_history(
    operations: Iterable[Operation], loss_periods: Sequence[Period] = ()
) -> tuple[list[Violation], Counter[str]]:
    """Return the violations, and counts of what was checked.

    During `loss_periods`, a fault had displaced a majority of the disks.
    """
    operations_by_run: dict[str, list[Operation]] = defaultdict(list)
    counts: Counter[str] = Counter()
    for operation in operations:
        operations_by_run[operation.run_id].append(operation)
        counts["requests"] += 1
        counts["failed_requests"] += operation.status == NO_REPLY or operation.status >= 500
    violations = []
    for run_operations in operations_by_run.values():
        checker = RunChecker(run_operations, loss_periods)
        checker.check()
        violations += checker.violations
        results = [view for view in checker.views if view.result and view.record_ids]
        counts["acknowledged_records"] += len(checker.acknowledged_at)
        counts["late_records"] += len(checker.late_at)
        counts["provisional_results"] += sum(not view.is_sealed for view in results)
        counts["unlisted_results"] += sum(view.record_ids is None for view in checker.views)
        counts["sealed_runs"] += any(view.is_sealed for view in results)
        counts["scored_results"] += sum("score_model" in view.result for view in results)
        counts["results_with_nulls"] += sum("missing_scores" in view.result for view in results)
        counts["runs_on_several_groups"] += checker.has_several_groups()
        counts["exports"] += sum(view.result is None for view in checker.views)
    return violations, counts


def check_history_file(
    path: Path, relative_loss_periods: Sequence[Period] = ()
) -> tuple[list[Violation], Counter[str]]:
    """Check the history at `path`, with the loss periods that a campaign has stored beside it.

    `relative_loss_periods` are further ones, in seconds after the first request.
    """
    operations = list(read_history(path))
    origin = min((operation.started_at for operation in operations), default=0)
    loss_periods = [(origin + start, origin + end) for start, end in relative_loss_periods]
    if (periods_path := path.with_suffix(LOSS_PERIODS_SUFFIX)).exists():
        loss_periods += json.loads(periods_path.read_text())
    return check_history(operations, loss_periods)


def main() -> None:
    parser = argparse.ArgumentParser(description="Check a history of tests.faults.driver.")
    parser.add_argument("history", type=Path)
    parser.add_argument(
        "--loss-period",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="seconds after the first request in which a majority of the disks was displaced",
    )
    arguments = parser.parse_args()
    violations, counts = check_history_file(arguments.history, arguments.loss_period)
    for guarantee, message in violations:
        print(f"{guarantee}: {message}")
    print(json.dumps({"violations": len(violations), **counts}))
    sys.exit(bool(violations) or not counts["sealed_runs"])


if __name__ == "__main__":
    main()
