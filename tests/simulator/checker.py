"""The promises, checked at every reply to a client and at every commit to the metadata store."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Set
from dataclasses import dataclass, field, replace

import msgspec

from forkline.errors import (
    ForklineError,
    OverloadedError,
    RunDeletedError,
    RunIncompleteError,
    RunNotFoundError,
    StorageFullError,
    UnavailableError,
)
from forkline.metadata.model import Run, decode_value
from forkline.metadata.registry import RUNS_PREFIX
from forkline.metadata.store import Entry
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.schema import RunInfo, RunState
from tests.simulator.reducers import Document, count_records, list_record_ids

STREAM_STATES = ("open", "fenced", "closed", "archived")


class PromiseViolationError(AssertionError):
    pass


def require(condition: object, message: str) -> None:
    if not condition:
        raise PromiseViolationError(message)


def require_subset(records: Collection[bytes], superset: Collection[bytes], message: str) -> None:
    if missing := set(records).difference(superset):
        short_ids = [record_id[:4].hex() for record_id in list_record_ids(missing)]
        raise PromiseViolationError(f"{message}: {short_ids}")


def require_refusal(error: ForklineError) -> None:
    if not isinstance(error, UnavailableError | StorageFullError | OverloadedError):
        raise PromiseViolationError(f"a client received {error!r}") from error


@dataclass(frozen=True)
class ClientView:
    """What clients have been told about a run. A request must reflect what preceded its start."""

    is_created: bool = False
    is_sealed: bool = False
    is_deleted: bool = False
    is_pinned: bool = False
    records: frozenset[bytes] = frozenset()  # acknowledged, or returned by a read
    late_records: frozenset[bytes] = frozenset()

    def implies_creation(self) -> bool:
        return self.is_created or self.is_sealed or self.is_deleted or bool(self.records)


@dataclass
class RunChecker:
    forked_names: Set[str]
    known: ClientView = ClientView()
    expected_workers: int | None = None
    submitted: set[bytes] = field(default_factory=set)
    transactions: list[frozenset[bytes]] = field(default_factory=list)  # never sent in part
    may_be_deleted: bool = False
    may_be_incomplete: bool = False
    may_have_loss: bool = False  # an operator has given up disks
    has_loss_notice: bool = False  # the store has held one for some stream
    may_lose_logs: bool = False  # with `accept-loss`
    created_at: float | None = None  # as told to the creator
    accepted_losses: set[tuple[str, str, int]] = field(default_factory=set)  # stream, node, epoch
    # What was submitted before an operator accepted a loss. A document that lacks any must say so.
    forfeited: frozenset[bytes] = frozenset()
    forfeited_late: frozenset[bytes] = frozenset()
    stored: Run | None = None  # the current value in the metadata store
    sealed_result: bytes | None = None
    sealed_records: frozenset[bytes] = frozenset()
    whole_results: dict[bytes, bytes] = field(default_factory=dict)  # of any history, by digest
    first_seal: Run | None = None
    is_result_published: bool = False
    stored_states: set[RunState] = field(default_factory=set)  # in any history of the store
    # Once the store has been replaced, it can hold values that no client may be told. These are
    # the seals that it has held, by result, of which a client may be told one.
    committed_seals: dict[bytes, Run] | None = None
    late_streams: frozenset[tuple[str, float]] = frozenset()  # of any history, with `opened_at`
    # By late record: `late_streams` when a client first learned of it. It is in one of them.
    late_record_streams: dict[bytes, frozenset[tuple[str, float]]] = field(default_factory=dict)
    # What clients had been told before `--allow-missing-nodes`, by the time of the run's creation.
    abandoned_records: dict[float, frozenset[bytes]] = field(default_factory=dict)
    abandoned_results: dict[float, bytes] = field(default_factory=dict)
    # The values of label edits, each of which is one request's own.
    applied_labels: set[str] = field(default_factory=set)
    answered_labels: set[str] = field(default_factory=set)

    @property
    def has_tombstone(self) -> bool:
        return "deleted" in self.stored_states

    def update_view(self, **changes: object) -> None:
        self.known = replace(self.known, **changes)

    def handle_store_replacement(self, run: Run | None) -> None:
        if self.committed_seals is None:
            self.committed_seals = {self.sealed_result: self.first_seal} if self.first_seal else {}
        self.stored = run
        if not self.is_result_published:
            self.sealed_result, self.sealed_records = None, frozenset()

    def abandon_lost_facts(self, kept_copies: list[Run]) -> None:
        """Excuse the facts that only the disks knew which `--allow-missing-nodes` has given up.

        `kept_copies` are the run's values on the other disks. As long as the store has the same
        creation, the run must report each kind of loss, and retention must spare it.
        """
        known, result = self.known, self.sealed_result
        copies = [copy for copy in kept_copies if copy.created_at == self.created_at]
        self._forget_missing_facts()
        run, kept = self.stored, self.known
        for copy in copies:
            lost_facts = {
                "creation": self.created_at is None,
                "seal": known.is_sealed > kept.is_sealed
                and result
                and self._get_result(copy) == result,
                "deletion": known.is_deleted > kept.is_deleted and copy.is_deleted,
                "pin": known.is_pinned > kept.is_pinned and copy.is_pinned,
                # The tombstone of a forked history can lack the stream. It has no records anyway.
                "late stream": not (run and run.is_deleted)
                and (known.late_records - kept.late_records).intersection(
                    self._list_kept_late_records(copy)
                ),
            }
            for name, is_lost in lost_facts.items():
                require(not is_lost, f"the recovery has lost a {name} that a remaining disk had")
        if kept.implies_creation() and not (run.is_deleted or self.forked_names):
            is_kept = kept.is_pinned == known.is_pinned
            require(is_kept or run.may_lack_pin, "retention can delete a run whose pin was lost")
            if not run.lost_disks:
                self._retain_late_records(known.late_records)

    def _retain_late_records(self, records: frozenset[bytes]) -> None:
        """Require `records` in every later export, since the run reports no loss.

        Two histories of the store can each have opened a late stream. The checker does not know
        which of them holds a record, so only an export can show that the remaining one does.
        """
        streams = _list_late_streams(self.stored)
        for record in records - self.known.late_records:
            has_stream = not streams.isdisjoint(self.late_record_streams[record])
            require(has_stream, "late records are lost without a notification")
        self.update_view(late_records=records)

    def _forget_missing_facts(self) -> None:
        run, known = self.stored, self.known
        is_forgotten = run is None or self.created_at not in (None, run.created_at)
        result = run and self._get_result(run)
        if is_forgotten or not (run.is_deleted or result == (self.sealed_result or result)):
            if self.is_result_published:
                self.abandoned_results[self.created_at] = self.sealed_result
            self.sealed_result, self.sealed_records = None, frozenset()
            self.is_result_published = False
        if is_forgotten:
            self.abandoned_records[self.created_at] = known.records
            self.known, self.created_at, self.late_streams = ClientView(), None, frozenset()
            return
        self.update_view(
            is_sealed=known.is_sealed and run.state in ("sealed", "deleted"),
            is_deleted=known.is_deleted and run.is_deleted,
            is_pinned=known.is_pinned and run.is_pinned,
            late_records=known.late_records.intersection(self._list_kept_late_records(run)),
        )

    def _get_result(self, run: Run) -> bytes | None:
        if run.result_digest is None:
            return run.result
        require(run.result_digest in self.whole_results, "a digest of no committed result")
        return self.whole_results[run.result_digest]

    def _list_kept_late_records(self, run: Run) -> list[bytes]:
        """Return the late records that can only be in streams which `run` has."""
        facts = _list_late_streams(run)
        return [record for record, streams in self.late_record_streams.items() if streams <= facts]

    def _record_late_records(self, records: Collection[bytes]) -> None:
        for record in records:
            self.late_record_streams.setdefault(record, self.late_streams)
        self.update_view(late_records=self.known.late_records.union(records))

    def check_transition(self, run: Run) -> None:
        previous, self.stored = self.stored, run
        self.stored_states.add(run.state)
        if run.result and not run.result_digest:
            self.whole_results[run.hash_result()] = run.result
        result = self._get_result(run)
        require(self.may_be_deleted or not run.is_deleted, "a deletion without a request")
        self.check_accepted_losses(run)
        self.late_streams |= _list_late_streams(run)
        if self.committed_seals is not None:  # a returning disk puts its late streams back
            self._record_late_records(self._list_kept_late_records(run))
        if records := self.abandoned_records.pop(run.created_at, None):  # its disks have returned
            self.update_view(records=self.known.records | records)
        if self.committed_seals is not None:
            self.committed_seals |= {result: run} if result else {}
            return
        if previous is not None:
            require(run.is_deleted or not previous.is_deleted, "a deleted run came back")
            for value in set(run.labels.values()) - set(previous.labels.values()):
                require(value not in self.applied_labels, "a label edit took effect twice")
                require(value not in self.answered_labels, "a label edit followed its reply")
                self.applied_labels.add(value)
            require(len(run.streams) >= len(previous.streams), "a stream disappeared")
            is_same = all(s.kind != "records" for s in run.streams[len(previous.streams) :])
            require(is_same or previous.state == "open", "a record stream followed the fence")
            for old, new in zip(previous.streams, run.streams, strict=False):
                order = STREAM_STATES.index
                require(order(new.state) >= order(old.state), "a stream's state went backward")
                is_kept = not new.is_abandoned or new.kind == "roster"
                require(is_kept or new.accepted_losses, "records were abandoned without a loss")
                is_same = old.record_set_digest in (None, new.record_set_digest)
                require(is_same, "the content of a closed stream changed")
        if run.is_deleted:
            return
        if self.sealed_result is not None:
            require(result == self.sealed_result, "the sealed result changed")
        elif result is not None:
            self._check_seal(run, result)
            self.first_seal = run

    def check_label_reply(self, value: str, *, is_applied: bool) -> None:
        self.answered_labels.add(value)
        if self.committed_seals is None:  # `check_transition` follows one history of the store
            require(is_applied == (value in self.applied_labels), "a reply misstates a label edit")

    def check_creation(self, before: ClientView, info: RunInfo, is_new: bool) -> None:
        require(not (is_new and before.implies_creation()), "201 for a run that existed")
        require(self.created_at in (None, info.created_at), "the ID was created twice")
        self.check_not_deleted(before)
        self.created_at = info.created_at
        self.update_view(is_created=True)

    def check_description(self, before: ClientView, info: RunInfo) -> None:
        require(info.state in self.stored_states, f"the run was never {info.state}")
        if before.is_created:
            require(info.created_at == self.created_at, "a description of a second creation")
        if info.state != "deleted":
            self.check_not_deleted(before)
            require(info.state == "sealed" or not before.is_sealed, "a sealed run was reopened")
            require(info.is_pinned or not before.is_pinned, "a pin was lost")

    def is_due_in_list(self, before: ClientView, state: RunState | None) -> bool:
        """Whether the run matched the filter `state` for the whole time of a listing."""
        if state == "deleted":
            return before.is_deleted
        if state == "open":
            return before.implies_creation() and self.stored_states == {"open"}
        is_match = before.is_sealed if state == "sealed" else before.implies_creation()
        return is_match and not self.has_tombstone

    def check_acknowledged(self, records: Collection[bytes]) -> None:
        if self.sealed_result is not None:
            kept = set(records) - self.forfeited
            require_subset(kept, self.sealed_records, "200 for records outside the sealed set")
        self.update_view(records=self.known.records.union(records))

    def check_late_verdict(self, records: Collection[bytes], late_record_ids: list[str]) -> None:
        if self.sealed_result is None and self.committed_seals:  # checked once a result is told
            late_records = {r for r in records if r[:RECORD_ID_SIZE].hex() in late_record_ids}
            self.check_acknowledged(set(records) - late_records)
            self.update_view(is_sealed=True)
            self._record_late_records(late_records)
            return
        require(self.sealed_result is not None, "409 run_sealed before the seal")
        late_records = set(records) - self.sealed_records
        expected_ids = [record_id.hex() for record_id in list_record_ids(late_records)]
        is_exact = late_records and sorted(late_record_ids) == expected_ids
        require(is_exact, "late_record_ids disagrees with the sealed set")
        self.update_view(is_sealed=True)
        self._record_late_records(late_records)

    def check_records(self, before: ClientView, records: list[bytes]) -> None:
        """Check the content of a result, an explanation or an export."""
        self.check_not_deleted(before)
        require(len(set(records)) == len(records), "a read holds a record twice")
        self._check_transactions(records, "a read")
        require_subset(records, self.submitted, "a read holds records that no client sent")
        kept = before.records - self.forfeited
        require_subset(kept, records, "a read lacks acknowledged or earlier read records")
        if self.sealed_result is not None:
            kept = set(records) - self.forfeited
            require_subset(kept, self.sealed_records, "a read exceeds the sealed set")
        if before.is_sealed:
            require_subset(self.sealed_records, records, "a read after the seal lacks records")
        self.update_view(records=self.known.records.union(records))

    def check_document(self, before: ClientView, encoded: bytes) -> Document:
        document = msgspec.json.decode(encoded, type=Document)
        if document.state == "sealed":
            self._publish_result(encoded)
        self.check_records(before, document.records)
        self._check_loss_notice(before.records, document)
        if document.record_ids is not None:
            expected_ids = [record_id.hex() for record_id in list_record_ids(document.records)]
            require(document.record_ids == expected_ids, "record_ids differs from the records")
        if document.state == "sealed":
            is_same = encoded.startswith((self.sealed_result or b"none}").removesuffix(b"}"))
            require(is_same, "a sealed reply differs from the committed result")
            self.update_view(is_sealed=True)
        else:
            require(not before.is_sealed, "a provisional result after a sealed one")
        return document

    def check_late_export(self, before: ClientView, records: list[bytes]) -> None:
        self.check_not_deleted(before)
        require(len(set(records)) == len(records), "a late record was exported twice")
        self._check_transactions(records, "an export of late records")
        require_subset(records, self.submitted, "late records that no client sent")
        kept = before.late_records - self.forfeited_late
        require_subset(kept, records, "the export lacks durable late records")
        require(self.sealed_records.isdisjoint(records), "a sealed record was exported as late")
        self._record_late_records(records)

    def check_not_deleted(self, before: ClientView) -> None:
        require(not before.is_deleted, "a request succeeded after the run was deleted")

    def check_error(self, before: ClientView, error: ForklineError) -> None:
        if isinstance(error, RunNotFoundError):
            require(not before.implies_creation(), "404 for a created run")
        elif isinstance(error, RunDeletedError):
            require(self.has_tombstone, "410 for a run that is not deleted")
            self.update_view(is_deleted=True)
        elif isinstance(error, RunIncompleteError):
            self.check_not_deleted(before)
            kept = before.records - self.forfeited
            require(not self.is_complete(kept), "409 run_incomplete for a complete run")
        else:
            require_refusal(error)

    def is_complete(self, records: Collection[bytes]) -> bool:
        return count_records(records).worker_count >= (self.expected_workers or 1)

    def is_due_for_seal(self) -> bool:
        is_unsealed = self.stored.state in ("open", "sealing")
        return is_unsealed and self.is_complete(self.known.records - self.forfeited)

    def check_accepted_losses(self, run: Run) -> None:
        for stream in run.streams:
            losses = {(stream.stream_id, *item) for item in stream.losses.items()}
            require(self.may_have_loss or not losses, "a loss that no operator accepted")
            self.has_loss_notice |= bool(losses)
            # A forced recovery also reports a minority, which loses records only after a fork.
            is_loss = len(losses) >= stream.majority or any(stream.accepted_losses.values())
            is_loss |= not self.forked_names.isdisjoint(stream.replicas)
            if is_loss and not losses <= self.accepted_losses:
                self.accepted_losses |= losses
                name = "forfeited" if stream.kind == "records" else "forfeited_late"
                setattr(self, name, frozenset(self.submitted))

    def _check_transactions(self, records: Collection[bytes], subject: str) -> None:
        present = set(records)
        for transaction in self.transactions:
            is_atomic = transaction <= present or transaction.isdisjoint(present)
            require(is_atomic, f"{subject} holds a part of a transaction")

    def _publish_result(self, encoded: bytes) -> None:
        for result, run in (self.committed_seals or {}).items():
            if self.sealed_result is None and encoded.startswith(result.removesuffix(b"}")):
                self._check_seal(run, result)
                is_disjoint = self.sealed_records.isdisjoint(self.known.late_records)
                require(is_disjoint, "the seal holds records that were reported as late")
                is_first = self.abandoned_results.get(run.created_at, result) == result
                lost_disks = msgspec.json.decode(result, type=Document).lost_disks
                require(is_first or lost_disks, "a second seal has no lost_disks")
        self.is_result_published = True

    def _check_loss_notice(self, expected: frozenset[bytes], document: Document) -> None:
        if document.lost_disks:
            require(self.has_loss_notice, "a loss that no operator accepted")
        else:
            require_subset(expected, document.records, "records are lost without a notification")

    def _check_seal(self, run: Run, result: bytes) -> None:
        document = msgspec.json.decode(result, type=Document)
        records = document.records
        self.sealed_result, self.sealed_records = result, frozenset(records)
        kept = self.known.records - self.forfeited
        require_subset(kept, records, "the seal lacks acknowledged or read records")
        self._check_loss_notice(self.known.records, document)
        is_allowed = self.is_complete(records) or (records and self.may_be_incomplete)
        require(is_allowed or document.lost_disks, "an incomplete run was sealed unasked")
        digest = count_records(records).record_set_digest
        [first, *others] = run.record_streams
        self._check_transactions(records, "the seal")
        require_subset(records, self.submitted, "the seal holds records that no client sent")
        require(others or first.record_set_digest == digest, "the result has another digest")
        require(all(stream.is_final for stream in others), "the seal has left a stream open")
        for stream in run.record_streams:
            is_counted = stream.record_count or not (stream.is_evacuated and stream.manifest)
            require(is_counted, "an evacuated stream looks empty once it is archived")


def _list_late_streams(run: Run) -> frozenset[tuple[str, float]]:
    return frozenset((stream.stream_id, stream.opened_at) for stream in run.late_streams)


class Checker:
    def __init__(self) -> None:
        self.forked_names: set[str] = set()  # see `OldDiskOracle`
        self.runs: defaultdict[str, RunChecker] = defaultdict(lambda: RunChecker(self.forked_names))

    def handle_fork(self, node_name: str) -> None:
        self.forked_names.add(node_name)
        for checker in self.runs.values():
            if checker.stored:
                checker.check_accepted_losses(checker.stored)

    def handle_store_replacement(self, entries: Mapping[str, Entry]) -> None:
        self.runs.default_factory = lambda: RunChecker(self.forked_names, committed_seals={})
        for run_id, checker in self.runs.items():
            entry = entries.get(RUNS_PREFIX + run_id)
            checker.handle_store_replacement(entry and decode_value(entry.value, Run))

    def check_listing(
        self, before: Mapping[str, ClientView], state: RunState | None, infos: list[RunInfo]
    ) -> None:
        """Check all pages of a list of the runs in `state`."""
        run_ids = {info.run_id for info in infos}
        require(len(run_ids) == len(infos), "a list holds a run twice")
        for info in infos:
            is_match = info.state == state if state else info.state != "deleted"
            require(is_match, f"a list with {state=} holds a run that is {info.state}")
            self.runs[info.run_id].check_description(before.get(info.run_id, ClientView()), info)
        for run_id, known in before.items():
            is_due = self.runs[run_id].is_due_in_list(known, state)
            require(run_id in run_ids or not is_due, f"a list with {state=} lacks {run_id}")

    def check_metadata_writes(self, writes: Mapping[str, bytes | None]) -> None:
        for key, value in writes.items():
            if key.startswith(RUNS_PREFIX):
                require(value is not None, f"the key {key} was removed")
                run = decode_value(value, Run)
                self.runs[run.run_id].check_transition(run)
