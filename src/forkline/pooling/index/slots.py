"""Chooses the attempts that count in each slot of one metric, in one partition.

A slot is a test, a trial and an index in the list of repeats. Its attempts of the lowest rank
count, and share its weight. No score is read, except to see whether it is null.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array, allocate_zeros
from forkline.pooling.index.cell_access import KIND, TIES_START
from forkline.pooling.index.entries import Entries
from forkline.pooling.index.score_index import (
    KEY_COUNT,
    MAX_REPEAT_COUNT,
    SCORE_COUNT,
    STORED_COUNT,
    ScoreLog,
)
from forkline.pooling.scores.score_queries import PLACEHOLDER_RANK, ScoreSelection

# The lowest priority counts. Among equal retries, a record with the metric comes first, so that a
# trial may report its metrics in separate records.
_REPLACED_NULL_PRIORITY, _PLACEHOLDER_PRIORITY = 2**33, 2**34


@dataclass(frozen=True, eq=False)
class Slots:
    """The outcome of the selection."""

    entries: Entries  # without `key_factors`
    attempt_slots: Array  # the slot of each element of `entries.tie_counts`
    slot_count: int
    counts: Array  # this partition's answer to a `SlotCountsQuery`

    @property
    def nbytes(self) -> int:
        return self.entries.nbytes + 2 * self.attempt_slots.nbytes


def select_slots(
    log: ScoreLog, segments: Array, has_metric: Array, selection: ScoreSelection
) -> Slots:
    """Apply `selection` to the records whose tests are in `segments`, by position."""
    executions = selection.executions
    trials, workers = executions.trials, executions.planned_workers
    is_placeholder = executions.ranks == PLACEHOLDER_RANK
    kinds = np.where(is_placeholder, access.PLACEHOLDER + executions.is_unplaced, ~has_metric)
    kinds[is_placeholder & executions.is_settled] = access.MET_PLACEHOLDER
    key_counts = log.segments[segments, KEY_COUNT]
    sizes = np.where(kinds == access.LACKS_METRIC, key_counts, log.segments[segments, STORED_COUNT])
    is_contested = (np.bincount(trials)[trials] > 1) | (workers >= 0)
    ends = np.cumsum(sizes * is_contested)
    longest_lists = log.summaries[segments, MAX_REPEAT_COUNT].astype(np.int64)
    longest_lists[kinds == access.LACKS_METRIC] = 1
    # Unless a roster says how many, a record without a score has as many repeats as the others.
    is_scored = has_metric & (log.summaries[segments, SCORE_COUNT] > 0)
    min_counts = np.ones_like(longest_lists)
    if is_scored.any() and not is_placeholder.any():
        min_counts[~is_scored] = longest_lists[is_scored].min()
    starts, expected_counts = (
        np.where(is_contested, ends - sizes, -1),
        np.maximum(longest_lists, min_counts),
    )
    records = np.column_stack(
        [segments, kinds, starts, expected_counts, min_counts, np.zeros_like(starts)]
    )
    tie_counts, slots = allocate_zeros((2, int(ends[-1])), np.int32)
    entries = Entries(log, selection, records, tie_counts, np.empty((0, 2)), int(key_counts.max()))

    arguments, key_count = entries.get_arguments(), len(log.key_words)
    order = np.flatnonzero(is_contested & ~(is_placeholder & (workers >= 0)))
    order = order[np.argsort(trials[order], kind="stable")]
    states = allocate_zeros((key_count, 3), np.int64)
    slot_count = _number_slots(arguments, order, trials[order], states, slots)
    scratch = (
        np.full(slot_count, _PLACEHOLDER_PRIORITY),
        np.zeros(slot_count, np.int32),
        np.empty(slot_count),
        np.zeros(slot_count, np.bool_),
    )
    is_planned = is_placeholder | executions.is_settled
    counts = np.array([sizes[~is_contested & ~is_planned].sum(), 0, 0])
    rule = np.array(executions.ranks), sizes, is_planned, selection.replaces_nulls
    _count_ties(arguments, order, rule, slots, scratch, counts)

    order = np.flatnonzero(workers >= 0)
    order = order[np.lexsort((is_placeholder[order], workers[order]))]
    marks = np.full(slot_count, -1, np.int32), allocate_zeros((key_count, 2), np.int64)
    counts[0] -= _meet_worker_plans(arguments, order, workers[order], slots, marks)
    return Slots(entries, slots, slot_count, counts)


@compile_kernel
def _number_slots(entries: Any, order: Any, trials: Any, states: Any, slots: Any) -> int:
    """Write the slot of each attempt, and return the number of slots.

    `order` is sorted by trial. `states` has each key's latest trial, longest list and first slot.
    """
    slot_count = start = 0
    while start < len(order):
        end = access.find_run_end(trials, start)
        for record in order[start:end]:
            keys = access.load_keys(entries, record)
            for i in range(len(keys)):
                state = states[keys[i]]
                if state[0] != end:
                    state[0], state[1], state[2] = end, 0, -1
                state[1] = max(state[1], access.get_repeat_count(entries, record, i))
        for record in order[start:end]:
            keys, attempt = access.load_keys(entries, record), entries[1][record, TIES_START]
            for i in range(len(keys)):
                state = states[keys[i]]
                if state[2] < 0:
                    state[2], slot_count = slot_count, slot_count + state[1]
                for repeat in range(access.get_repeat_count(entries, record, i)):
                    slots[attempt], attempt = state[2] + repeat, attempt + 1
        start = end
    return slot_count


@compile_inline_helper
def _get_priority(kind: Any, rank: Any, is_replaced_null: Any) -> Any:
    if kind >= access.PLACEHOLDER:
        return _PLACEHOLDER_PRIORITY
    return _REPLACED_NULL_PRIORITY * is_replaced_null + 4 * (rank // 2) + 2 * kind + rank % 2


@compile_kernel
def _count_ties(entries: Any, order: Any, rule: Any, slots: Any, scratch: Any, counts: Any) -> None:
    """Find each slot's lowest priority, count its attempts, and write `Entries.tie_counts`."""
    ranks, sizes, is_record_planned, replaces_nulls = rule
    priorities, slot_ties, slot_scores, is_planned = scratch
    for step in range(3):
        for record in order:
            kind, start = entries[1][record, KIND], entries[1][record, TIES_START]
            for attempt in range(sizes[record]):
                slot, score = slots[start + attempt], access.get_score(entries, record, attempt)
                priority = _get_priority(kind, ranks[record], replaces_nulls and np.isnan(score))
                score = np.inf if np.isnan(score) else score  # so that nulls are equal
                if step == 0:
                    priorities[slot] = min(priorities[slot], priority)
                    is_planned[slot] |= is_record_planned[record]
                elif priority == priorities[slot] and step == 1:
                    slot_ties[slot], slot_scores[slot] = slot_ties[slot] + 1, score
                elif priority == priorities[slot]:
                    entries[2][start + attempt] = slot_ties[slot]
                    counts[2] += score != slot_scores[slot]
    for slot in range(len(priorities)):
        counts[0] += not is_planned[slot]
        counts[1] += slot_ties[slot] > 1 and priorities[slot] < _PLACEHOLDER_PRIORITY


@compile_kernel
def _meet_worker_plans(entries: Any, order: Any, workers: Any, slots: Any, marks: Any) -> int:
    """Let each slot that a worker reports, in any trial, replace one null of its placeholder.

    `order` has each worker's placeholders after its records. Returns the number of replaced nulls.
    """
    slot_workers, states = marks  # `states` has each key's latest worker, and its slots
    replaced_count = 0
    for index in range(len(order)):
        record, worker = order[index], workers[index]
        keys, attempt = access.load_keys(entries, record), entries[1][record, TIES_START]
        for i in range(len(keys)):
            state = states[keys[i]]
            if state[0] != worker:
                state[0], state[1] = worker, 0
            for _ in range(access.get_repeat_count(entries, record, i)):
                if entries[1][record, KIND] < access.PLACEHOLDER:
                    state[1] += slot_workers[slots[attempt]] != worker
                    slot_workers[slots[attempt]] = worker
                elif state[1]:
                    state[1], replaced_count = state[1] - 1, replaced_count + 1
                else:
                    entries[2][attempt] = 1
                attempt += 1
    return replaced_count
