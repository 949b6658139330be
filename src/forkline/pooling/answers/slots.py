"""Chooses the attempts that count in each slot of one metric, in one partition.

A slot is a test, a trial and an index in the list of repeats. Its attempts of the lowest rank
count, and share its weight. No score is read, except to see whether it is null.
"""

from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.cell_access import KIND_MASK, NO_TIES, TIES_SHIFT
from forkline.pooling.index.entries import Entries, sort_rows
from forkline.pooling.index.kept_tables import Changes, KeptTable, TableRequest
from forkline.pooling.index.score_index import (
    KEY_COUNT,
    REPEATS_START,
    ScoreLog,
    get_key,
    prefetch_segments,
)
from forkline.pooling.numerics.arrays import Array, GrowingArray, allocate_zeros
from forkline.pooling.queries.score_queries import PLACEHOLDER_RANK, Executions

# The lowest priority counts. Among equal retries, a record with the metric comes first, so that a
# trial may report its metrics in separate records.
_REPLACED_NULL_PRIORITY, _PLACEHOLDER_PRIORITY = 2**33, 2**34
# The fields of `ExecutionRows.codes` above the kind.
_IS_PLANNED, _HAS_WORKER_PLAN, _HAS_UNIT = (bit << TIES_SHIFT for bit in (1, 2, 4))
_RANK_SHIFT = TIES_SHIFT + 3


class ExecutionRows(NamedTuple):
    """`Executions` by row. A *unit* is a set of records, and is named by its lowest row."""

    codes: Array  # of a record that has the metric, before the selection
    trials: Array
    workers: Array
    is_rerun: Array
    trial_units: Array  # connected by the slots that they share; -1 if a record shares none
    units: Array  # also connected by their worker's placeholder; -1 outside the snapshot
    has_units: np.bool_  # of several records, or with a placeholder

    @property
    def nbytes(self) -> int:
        return sum(array.nbytes for array in self)


def arrange_executions(
    executions: Executions, row_positions: Array, log: ScoreLog, test_segments: Array
) -> ExecutionRows:
    """Index `executions` by row, and find the units of this partition."""
    trials, is_placeholder = executions.trials, executions.ranks == PLACEHOLDER_RANK
    has_worker_plan, is_selected = executions.planned_workers >= 0, row_positions >= 0
    codes = (access.PLACEHOLDER + executions.is_unplaced) * is_placeholder
    codes[is_placeholder & executions.is_settled] = access.MET_PLACEHOLDER
    codes |= (is_placeholder | executions.is_settled) * _IS_PLANNED
    codes |= has_worker_plan * _HAS_WORKER_PLAN | executions.ranks.astype(np.int64) << _RANK_SHIFT
    may_share = (np.bincount(trials) > 1).take(trials)
    arrays = codes, trials, executions.planned_workers, executions.is_rerun, may_share
    positions = row_positions.astype(np.int64)
    codes, trials, workers, is_rerun, may_share = (array.take(positions) for array in arrays)
    trial_units = np.full(len(positions), -1, np.int32)
    rows = np.flatnonzero(may_share & is_selected)
    rows, row_trials = sort_rows(rows, trials[rows])
    holders = np.full(len(log.test_ids) if len(rows) else 0, -1, np.int32)
    order = rows, row_trials, test_segments[rows]
    _link_trials(log.segments, log.keys, order, holders, trial_units)
    units, rows = trial_units.copy(), np.flatnonzero((workers >= 0) & is_selected)
    _link_workers(*sort_rows(rows, workers[rows]), units)
    codes |= (has_unit := units >= 0) * _HAS_UNIT
    units = np.where((units < 0) & is_selected, np.arange(len(units), dtype=np.int32), units)
    return ExecutionRows(codes, trials, workers, is_rerun, trial_units, units, has_unit.any())


class SlotNumbers(NamedTuple):
    """The slots of the attempts of some records."""

    starts: Array  # of each record's attempts in `slots`, and the end of the last
    slots: Array
    slot_count: int
    max_trial_slot_count: int


def number_slots(entries: Entries, rows: Array, trials: Array) -> SlotNumbers:
    """Number the slots of `rows`, which are sorted by their `trials`."""
    reader, starts = entries.get_reader(), np.zeros(len(rows) + 1, np.int64)
    _count_attempts(reader, rows, starts)
    slots = np.empty(starts[-1], np.int32)
    states = allocate_zeros((entries.log.key_count, 3), np.int64)
    return SlotNumbers(starts, slots, *_number_slots(reader, rows, trials, states, slots))


class Slots(NamedTuple):
    """The outcome of the selection."""

    ties: Array  # by row: the tie fields of its code
    tie_counts: GrowingArray  # It only grows, so the codes of other snapshots stay valid.
    counts: Array  # this partition's answer to a `SlotCountsQuery`

    @property
    def nbytes(self) -> int:
        return self.ties.nbytes


class SlotTable(KeptTable):
    """Selects the attempts of each changed unit again. Its codes are those of `ExecutionRows`."""

    has_joint_labels, removal_cost = True, 0

    def __init__(self, replaces_nulls: bool) -> None:
        super().__init__()
        self._replaces_nulls, self._row_counts = replaces_nulls, GrowingArray(np.int32, 3)
        self.slots = Slots(np.empty(0, np.int64), GrowingArray(np.int32), np.zeros(3, np.int64))

    @property
    def nbytes(self) -> int:
        return self.slots.nbytes + self.slots.tie_counts.size_bytes + self._row_counts.size_bytes

    def apply_changes(self, request: TableRequest[Any], changes: Changes) -> None:
        entries, (old_ties, tie_counts, totals) = request.entries, self.slots
        added, reader = changes.added, entries.get_reader()
        counts = self._row_counts.pad_to(max(len(old_ties), len(request.labels)))
        totals, codes = totals - counts[changes.removed].sum(axis=0), entries.state.codes[added]
        ties, starts = np.zeros(len(counts), np.int64), np.zeros(len(added) + 1, np.int64)
        ties[: len(old_ties)], counts[added] = old_ties, 0
        ties[added[codes & _HAS_UNIT == 0]] = NO_TIES
        _count_attempts(reader, added, starts)
        counts[added, 0] = np.diff(starts) * (codes & (_HAS_UNIT | _IS_PLANNED) == 0)
        if len(rows := added[codes & _HAS_UNIT > 0]):
            self._select_attempts(request, rows, ties, counts)
        self.slots = Slots(ties, tie_counts, totals + counts[added].sum(axis=0))

    def _select_attempts(
        self, request: TableRequest[Any], rows: Array, ties: Array, counts: Array
    ) -> None:
        """Write the tie fields and the slot counts of `rows`, which are whole units."""
        entries, executions = request.entries, request.argument
        reader, tie_counts = entries.get_reader(), self.slots.tie_counts
        rows, trials = sort_rows(rows, executions.trials[rows])
        numbers = number_slots(entries, rows, trials)
        new_ties = allocate_zeros(numbers.slots.shape, np.int32)
        states = np.empty((numbers.max_trial_slot_count, 4))
        _count_ties(
            reader, (rows, trials), numbers, self._replaces_nulls, states, (new_ties, counts)
        )
        workers = executions.workers[rows]
        if len(indexes := np.flatnonzero(workers >= 0)):
            kinds = entries.state.codes[rows[indexes]] & KIND_MASK
            order = rows, workers, indexes[np.lexsort((kinds, workers[indexes]))]
            marks = (
                np.full(numbers.slot_count, -1, np.int32),
                allocate_zeros((entries.log.key_count, 2), np.int32),
            )
            _meet_worker_plans(reader, order, numbers, marks, (new_ties, counts))
        _encode_ties(rows, numbers.starts, new_ties, tie_counts.storage, ties)
        is_listed, sizes = ties[rows] < 0, np.diff(numbers.starts)
        starts = tie_counts.length + np.cumsum(sizes[is_listed]) - sizes[is_listed]
        ties[rows[is_listed]] = starts << TIES_SHIFT | access.HAS_TIE_LIST
        tie_counts.extend(new_ties[np.repeat(is_listed, sizes)])


@compile_inline_helper
def _find_unit(units: Any, row: Any) -> Any:
    while 0 <= units[row] < row:
        units[row] = units[units[row]]
        row = np.int64(units[row])
    return row


@compile_inline_helper
def _link_rows(units: Any, row: Any, other_row: Any) -> None:
    unit, other_unit = _find_unit(units, row), _find_unit(units, other_row)
    units[unit] = units[other_unit] = min(unit, other_unit)


@compile_inline_helper
def _flatten_units(units: Any) -> None:
    for row in range(len(units)):
        if units[row] >= 0:
            units[row] = units[units[row]]


@compile_kernel
def _link_trials(segments: Any, keys: Any, order: Any, holders: Any, units: Any) -> None:
    """Unite the records of a trial that share a key. `holders` has each key's latest index."""
    (rows, trials, row_segments), start = order, 0
    for index in range(len(rows)):
        prefetch_segments(segments, keys, row_segments, index)
        start = start if trials[start] == trials[index] else index
        segment, linked = segments[row_segments[index]], -1
        for i in range(segment[KEY_COUNT]):
            key = get_key(keys, segment, i)
            if start <= holders[key] != linked:
                linked = holders[key]
                _link_rows(units, rows[index], rows[linked])
            holders[key] = index
    _flatten_units(units)


@compile_kernel
def _link_workers(rows: Any, workers: Any, units: Any) -> None:
    for index in range(len(rows)):
        _link_rows(units, rows[index], rows[index - (workers[index] == workers[index - 1])])
    _flatten_units(units)


@compile_kernel
def _count_attempts(reader: Any, rows: Any, starts: Any) -> None:
    for index, row in enumerate(rows):
        count = key_count = reader.log.segments[reader.segments[row], KEY_COUNT]
        for i in range(key_count * (reader.log.segments[reader.segments[row], REPEATS_START] >= 0)):
            count += access.get_repeat_count(reader, row, i) - 1
        starts[index + 1] = starts[index] + count


@compile_kernel
def _number_slots(reader: Any, rows: Any, trials: Any, states: Any, slots: Any) -> tuple[int, int]:
    """Fill `slots`, and return the last two fields of `SlotNumbers`.

    `states` has each key's latest trial, longest list and first slot.
    """
    slot_count = max_trial_slot_count = start = attempt = 0
    while start < len(rows):
        end, first_slot = access.find_run_end(trials, start), slot_count
        for step in range(2):
            for row in rows[start:end]:
                for i in range(access.load_keys(reader, row, 0)):
                    state, count = states[reader.keys[i]], access.get_repeat_count(reader, row, i)
                    if state[0] != end:
                        state[0], state[1], state[2] = end, 0, -1
                    state[1] = max(state[1], count)
                    if step and state[2] < 0:
                        state[2], slot_count = slot_count, slot_count + state[1]
                    for repeat in range(count * step):
                        slots[attempt], attempt = state[2] + repeat, attempt + 1
        start, max_trial_slot_count = end, max(max_trial_slot_count, slot_count - first_slot)
    return slot_count, max_trial_slot_count


@compile_inline_helper
def _get_priority(code: Any, is_replaced_null: Any) -> Any:
    kind, rank = code & KIND_MASK, code >> _RANK_SHIFT
    if kind >= access.PLACEHOLDER:
        return _PLACEHOLDER_PRIORITY
    return _REPLACED_NULL_PRIORITY * is_replaced_null + 4 * (rank // 2) + 2 * kind + rank % 2


@compile_kernel
def _count_ties(
    reader: Any, order: Any, numbers: Any, replaces_nulls: bool, states: Any, output: Any
) -> None:
    """Write the tie count of each attempt, and give each slot's counts to one of its records.

    For each slot of a trial, `states` has its lowest priority, the number of attempts with that,
    their score or NaN if they differ, and whether it is planned (1) or counted (2).
    """
    (rows, trials), (ties, counts), start, first_slot = order, output, 0, 0
    while start < len(rows):
        end, slot_end = access.find_run_end(trials, start), first_slot
        for slot in numbers.slots[numbers.starts[start] : numbers.starts[end]]:
            states[slot - first_slot, 0], states[slot - first_slot, 3] = np.inf, 0
            slot_end = max(slot_end, slot + 1)
        for step in range(2):
            for index in range(start, end):
                row, first, code = rows[index], numbers.starts[index], reader.codes[rows[index]]
                if code & _HAS_WORKER_PLAN and code & KIND_MASK >= access.PLACEHOLDER:
                    continue
                for attempt in range(numbers.starts[index + 1] - first):
                    state = states[numbers.slots[first + attempt] - first_slot]
                    score = access.get_score(reader, row, attempt)
                    priority = _get_priority(code, replaces_nulls and np.isnan(score))
                    score = np.inf if np.isnan(score) else score  # so that nulls are equal
                    if step == 0:
                        state[3] = 1 if code & _IS_PLANNED else state[3]
                        if priority < state[0]:
                            state[0], state[1], state[2] = priority, 1, score
                        elif priority == state[0]:
                            state[1], state[2] = (
                                state[1] + 1,
                                score if score == state[2] else np.nan,
                            )
                    elif priority == state[0]:
                        ties[first + attempt] = state[1]
                        if state[3] < 2:
                            counts[row, 0] += state[3] == 0
                            counts[row, 1] += state[1] > 1 and priority < _PLACEHOLDER_PRIORITY
                            counts[row, 2] += np.isnan(state[2])
                            state[3] = 2
        start, first_slot = end, slot_end


@compile_kernel
def _meet_worker_plans(reader: Any, order: Any, numbers: Any, marks: Any, output: Any) -> None:
    """Let each slot that a worker reports, in any trial, replace one null of its placeholder.

    `indexes` has each worker's placeholders after its records.
    """
    (rows, workers, indexes), (ties, counts) = order, output
    slot_workers, states = marks  # `states` has each key's latest worker, and its slots
    for index in indexes:
        row, worker, attempt = rows[index], workers[index], numbers.starts[index]
        for i in range(access.load_keys(reader, row, 0)):
            state = states[reader.keys[i]]
            if state[0] != worker:
                state[0], state[1] = worker, 0
            for _ in range(access.get_repeat_count(reader, row, i)):
                if reader.codes[row] & KIND_MASK < access.PLACEHOLDER:
                    state[1] += slot_workers[numbers.slots[attempt]] != worker
                    slot_workers[numbers.slots[attempt]] = worker
                elif state[1]:
                    state[1], counts[row, 0] = state[1] - 1, counts[row, 0] - 1
                else:
                    ties[attempt] = 1
                attempt += 1


@compile_kernel
def _encode_ties(rows: Any, starts: Any, new_ties: Any, tie_counts: Any, ties: Any) -> None:
    """Set the tie fields of each of `rows`, or -1 if it needs a new list in `tie_counts`."""
    for index, row in enumerate(rows):
        own, old_start = new_ties[starts[index] : starts[index + 1]], ties[row] >> TIES_SHIFT
        is_uniform, is_unchanged = True, ties[row] & access.HAS_TIE_LIST > 0
        for i in range(len(own)):
            is_uniform &= own[i] == own[0]
            is_unchanged = is_unchanged and own[i] == tie_counts[old_start + i]
        if is_uniform:
            ties[row] = np.int64(own[0]) << TIES_SHIFT if len(own) else 0
        elif not is_unchanged:
            ties[row] = -1
