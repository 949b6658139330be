"""Pairs the groups of two runs that have the same prompts, so that their common effects cancel.

A *setting* is a prompt or a base model. Two paired factors have one term, for the differences of
their groups. As in a paired t test, that term is also valid if the effects are not common.
"""

from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.numerics.key_groups import list_distinct_rows

# The cells that both runs have must hold this share of the weight. Otherwise the tests of two
# paired groups differ, and their difference has the noise of both.
MIN_COMMON_CELL_SHARE = 0.75


class FactorPair(NamedTuple):
    """Two factors whose groups have the same settings."""

    indexes: tuple[int, int]  # of the factor in each run
    columns: Array  # the first run's group for each of the second run's


def hash_group_settings(groups: Array, record_hashes: Array) -> Array:
    """Return a key for the settings of each group, or none unless all keys differ.

    A setting that all records have, such as the base model of a run, changes no key.
    """
    if not np.ptp(record_hashes):
        return record_hashes[:0]
    rows, group_count = list_distinct_rows(groups, record_hashes), int(groups.max()) + 1
    np.add.at(keys := np.zeros(group_count, np.int64), groups[rows], record_hashes[rows])
    return keys * group_count - keys.sum() if np.diff(np.sort(keys)).all() else keys[:0]


def pair_factors(all_keys: list[Array], other_keys: list[Array]) -> list[FactorPair]:
    """Return the pairs, given the `hash_group_settings` of each factor of two runs."""
    unpaired, pairs = dict[bytes, list[int]](), []
    for index, keys in enumerate(other_keys):
        unpaired.setdefault(np.sort(keys).tobytes(), []).append(index)
    for index, keys in enumerate(all_keys):
        if len(keys) and (others := unpaired.get(np.sort(keys).tobytes())):
            other, order = others.pop(0), np.argsort(keys)
            columns = order[keys[order].searchsorted(other_keys[other])]
            pairs.append(FactorPair((index, other), columns))
    return pairs


@compile_kernel
def sum_paired_cells(
    run: Any, other_run: Any, tests: Any, scales: Any, scratch: Any, totals: Any
) -> Any:
    """Fill `totals` with the `GroupMoments.sums` of two factors, and return the other fields.

    The last two values are the sums of the smaller and of the larger weight of each pair of cells.
    A group's weight is the mean of those, and it has the test's residual at the larger one.

    Args:
        run: The cells of the first run, the rows of the tests in it, and the unit of its distances.
        scratch: Zeros. By group, for the share and the weighted distance of the second run.
    """
    (cells, rows, factor), (other_cells, other_rows, other_factor) = run, other_run
    (starts, groups, shares, distances), (values, weights, own_means, columns) = cells, tests
    other_starts, other_groups, other_shares, other_distances = other_cells
    mean, own_mean, inverse_unit, scale = scales
    cell_squares, noise_squares, max_cell_weight, common_sum, union_sum = 0, 0, 0.0, 0, 0
    for index in range(len(rows)):
        first, last = np.int64(other_starts[other_rows[index]]), other_starts[other_rows[index] + 1]
        start, end = np.int64(starts[rows[index]]), np.int64(starts[rows[index] + 1])
        for cell in range(first, np.int64(last)):
            group, share = columns[other_groups[cell]], np.float64(other_shares[cell])
            scratch[group, 0], scratch[group, 1] = share, share * other_distances[cell]
        weight, residual = weights[index] * scale, (values[index] - mean) * inverse_unit
        own_residual = (own_means[index] - own_mean) * inverse_unit
        squares = noise = common = union = 0.0
        # The cells of the first run are followed by those of the second, which are 0 if paired.
        for cell in range(start, end + np.int64(last) - first):
            if cell < end:
                group, share = np.int64(groups[cell]), np.float64(shares[cell])
                own = share * distances[cell] * factor
            else:
                group, share, own = columns[other_groups[first + cell - end]], np.float64(0), 0.0
                if not scratch[group, 0]:
                    continue
            low, high = min(share, scratch[group, 0]), max(share, scratch[group, 0])
            distance = own - scratch[group, 1] * other_factor
            scratch[group, 0] = scratch[group, 1] = 0.0
            totals[group, 0] += int(weight * (low + high) / 2)
            totals[group, 1] += int(weight * (high * residual + distance))
            totals[group, 2] += int(weight * (high * own_residual + own))
            squares, noise = squares + high * high, noise + distance * distance
            common, union = common + low, union + high
            max_cell_weight = max(max_cell_weight, weights[index] * high)
        cell_squares += int(weight * weights[index] * squares)
        noise_squares += int(weight * weights[index] * (noise + squares * residual * residual))
        common_sum, union_sum = common_sum + int(weight * common), union_sum + int(weight * union)
    return cell_squares, noise_squares, max_cell_weight, common_sum, union_sum
