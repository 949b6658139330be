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
