"""Arranges sets of units into factors, each of which consists of disjoint sets."""

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arrays import Array

MAX_SEED_COUNT = 1024  # the sets that may start a factor


@compile_kernel
def arrange_factors(
    members: Array, starts: Array, limits: tuple[int, int, int], flags: Array, factors: Array
) -> int:
    """Extend each unused set by all later ones that are disjoint. Return the number of factors.

    A unit's label is the first member of its set, or the unit itself if it is in none.
    """
    min_covered, max_size, max_lone_size = limits
    is_used, is_chosen, count = flags[0], flags[1], 0
    for seed in range(min(len(is_used), MAX_SEED_COUNT)):
        seed_size = starts[seed + 1] - starts[seed]
        if is_used[seed] or seed_size > max_size or count == len(factors):
            continue
        labels, covered_count, shared_count = factors[count], 0, 0
        for unit in range(len(labels)):
            labels[unit] = -1
        for index in range(seed, len(is_used)):
            entry, end = starts[index], starts[index + 1]
            while not is_used[index] and entry < end and labels[members[entry]] < 0:
                entry += 1
            is_chosen[index] = entry == end
            if is_chosen[index]:
                covered_count += end - starts[index]
                shared_count += end - starts[index] > 1
                for entry in range(starts[index], end):
                    labels[members[entry]] = members[starts[index]]
        if covered_count >= min_covered and (shared_count > 1 or seed_size <= max_lone_size):
            for index in range(seed, len(is_used)):
                is_used[index] |= is_chosen[index]
            for unit in range(len(labels)):
                labels[unit] = unit if labels[unit] < 0 else labels[unit]
            count += 1
    return count


@compile_kernel
def extend_partition(
    members: Array,
    starts: Array,
    seed: int,
    is_by_size: bool,
    limits: tuple[int, int],
    flags: Array,
    scratch: Array,
) -> tuple[bool, int]:
    """Choose `seed` and further disjoint sets, until no candidate remains.

    A candidate is disjoint from all chosen sets. One that overlaps no other is always chosen. So
    is the first, if `is_by_size`, or else the one whose members have the fewest other candidates.

    Args:
        limits: The most units that may stay uncovered, and the most steps.
        flags: Which sets are candidates, and zeros that receive the chosen ones.
        scratch: Zeros. By unit, for whether it is covered and for its number of candidates.

    Returns:
        Whether the chosen sets are within `limits`, and the number of steps.
    """
    is_candidate, is_chosen, is_covered, counts = flags[0], flags[1], scratch[0], scratch[1]
    choice, step_count = seed, 0
    while choice >= 0:
        is_chosen[choice] = True
        for entry in range(starts[choice], starts[choice + 1]):
            is_covered[members[entry]] = 1
        for unit in range(len(counts)):
            counts[unit] = 0
        for index in range(len(is_candidate)):
            entry, end = starts[index], starts[index + 1]
            while is_candidate[index] and entry < end and not is_covered[members[entry]]:
                entry += 1
            step_count += 1 + entry - starts[index]
            is_candidate[index] = entry == end
            for entry in range(starts[index], end if is_candidate[index] else 0):
                counts[members[entry]] += 1
        uncovered_count = 0
        for unit in range(len(counts)):
            uncovered_count += not (is_covered[unit] or counts[unit])
        step_count += len(counts)
        if uncovered_count > limits[0] or step_count > limits[1]:
            return False, step_count
        choice, max_score = -1, 0.0
        for index in range(len(is_candidate)):
            start, end = starts[index], starts[index + 1] if is_candidate[index] else 0
            score = 0.0
            for entry in range(start, end):
                score += 1 / counts[members[entry]]
            if is_candidate[index] and score == end - start:
                is_chosen[index] = True
                for entry in range(start, end):
                    is_covered[members[entry]] = 1
            elif is_candidate[index] and score / (end - start) > max_score:
                choice, max_score = index, 1.0 if is_by_size else score / (end - start)
    return True, step_count
