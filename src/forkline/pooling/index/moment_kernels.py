"""The passes over a partition's cells that answer `moment_queries`."""

from typing import Any

import numpy as np

from forkline.compiled import intrinsics
from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index.cell_access import (
    GROUP_COUNT,
    WORKER_COUNT,
    is_at_mean,
    load_group,
)
from forkline.pooling.scores import moment_queries as queries

_CELL_PREFETCH_DISTANCE = np.uint64(48)


@compile_inline_helper
def _get_later_key(keys: Any, cell: Any) -> Any:
    return np.int64(keys[min(cell + _CELL_PREFETCH_DISTANCE, np.uint64(len(keys) - 1))])


@compile_inline_helper
def _widen_range(values: Any, limits: Any) -> None:
    """Widen `limits`, a lowest and a highest value. Floats are compared as integers, in vectors."""
    bits, limit_bits = values.view(np.int64), limits.view(np.int64)
    lowest, highest = _flip_negative(limit_bits[0]), _flip_negative(limit_bits[1])
    for i in range(len(bits)):
        lowest, highest = (
            min(lowest, _flip_negative(bits[i])),
            max(highest, _flip_negative(bits[i])),
        )
    limit_bits[0], limit_bits[1] = _flip_negative(lowest), _flip_negative(highest)


@compile_inline_helper
def _flip_negative(bits: Any) -> Any:
    """Map the bits of floats to integers in the same order, and back."""
    return bits ^ ((bits >> 63) & (2**63 - 1))


@compile_kernel
def widen_cell_range(cells: Any, limits: Any) -> None:
    """Widen `limits`, a lowest and a highest value, to the range of the cells."""
    for group in range(len(cells[3])):
        _widen_range(load_group(cells, group)[1], limits)


@compile_inline_helper
def _split_float(bits: Any) -> Any:
    """Return the signed mantissa of a float, and its exponent field, which is at least 1."""
    exponent = (bits >> 52) & 2047
    mantissa = bits & (2**52 - 1) | np.int64(exponent > 0) << 52
    return -mantissa if bits < 0 else mantissa, max(1, exponent)


@compile_kernel
def sum_tests(
    is_selected: Any, values: Any, holders: Any, mantissa_sums: Any, limits: Any
) -> tuple[int, int, int, int]:
    """Add the selected values exactly, and widen `limits` to their range.

    Returns the four counts of `Totals`.
    Values near the largest magnitude are aligned with it, so that their sums stay in registers.
    """
    test_count = shared_count = worker_sum = max_worker_count = 0
    value_bits, limit_bits = values.view(np.int64), limits.view(np.int64)
    lowest, highest = _flip_negative(limit_bits[0]), _flip_negative(limit_bits[1])
    for test in range(len(values)):
        is_test, ordered = is_selected[test], _flip_negative(value_bits[test])
        worker_count = holders[test, WORKER_COUNT] * is_test
        lowest = min(lowest, ordered if is_test else 2**63 - 1)
        highest = max(highest, ordered if is_test else -(2**63 - 1))
        test_count += is_test
        shared_count += worker_count > 1
        worker_sum += worker_count
        max_worker_count = max(max_worker_count, worker_count)
    limit_bits[0], limit_bits[1] = _flip_negative(lowest), _flip_negative(highest)
    split, low_mask = queries.MANTISSA_SPLIT_BITS, (1 << queries.MANTISSA_SPLIT_BITS) - 1
    top_row = max(_split_float(limit_bits[0])[1], _split_float(limit_bits[1])[1], split + 1)
    high_sum = low_sum = lower_sum = other_count = 0
    for test in range(len(values)):
        mantissa, row = _split_float(value_bits[test] * is_selected[test])
        is_near, shift = top_row - row <= split, min(top_row - row, split)
        other_count += (mantissa != 0) & (not is_near)
        mantissa = mantissa if is_near else 0
        high_sum += mantissa >> shift >> split
        low_sum += mantissa >> shift & low_mask
        lower_sum += mantissa << (split - shift) & low_mask
    mantissa_sums[top_row, 0] += high_sum
    mantissa_sums[top_row, 1] += low_sum
    mantissa_sums[top_row - split, 1] += lower_sum
    for test in range(len(values) if other_count else 0):
        mantissa, row = _split_float(value_bits[test] * is_selected[test])
        if top_row - row > split:
            mantissa_sums[row, 0] += mantissa >> split
            mantissa_sums[row, 1] += mantissa & low_mask
    return test_count, shared_count, worker_sum, max_worker_count


@compile_kernel
def sum_residuals(
    is_selected: Any, columns: Any, scales: Any, sums: Any, cluster_sums: Any
) -> None:
    """Fill `Moments.test_sums` and `cluster_sums`. `clusters` is empty or -1 without a cluster."""
    values, holders, clusters = columns
    mean, inverse_unit, scale, worker_scale = scales
    total = squares = cubes = weighted_total = shared_total = shared_squares = 0
    for test in range(len(values)):  # the sums stay in vector registers
        residual = ((values[test] if is_selected[test] else mean) - mean) * inverse_unit
        square, worker_count = residual * residual, holders[test, WORKER_COUNT]
        fixed_residual, fixed_square = int(residual * scale), int(square * scale)
        total, squares = total + fixed_residual, squares + fixed_square
        cubes += int(square * residual * scale)
        weighted_total += int(residual * worker_scale) * worker_count
        shared_total += fixed_residual if worker_count > 1 else 0
        shared_squares += fixed_square if worker_count > 1 else 0
    sums[queries.SQUARES], sums[queries.CUBES] = squares, cubes
    sums[queries.WORKER_WEIGHTED_SUM] = weighted_total
    sums[queries.SHARED_SUM], sums[queries.SHARED_SQUARES] = shared_total, shared_squares
    for test in range(len(clusters)):
        if is_selected[test] and clusters[test] >= 0:
            residual = (values[test] - mean) * inverse_unit
            cluster_sums[clusters[test]] += int(residual * scale)
            total, squares = (
                total - int(residual * scale),
                squares - int(residual * residual * scale),
            )
    sums[queries.UNCLUSTERED_SUM], sums[queries.UNCLUSTERED_SQUARES] = total, squares


@compile_kernel
def sum_shifts(
    cells: Any, columns: Any, groups: Any, scales: Any, sums: Any, scratch: Any, blocks: Any
) -> int:
    """Fill `Moments.group_sums`, and a row of `blocks` for each cluster of each group.

    Deleting a group shifts the mean of a test that others hold too, and removes a private test. A
    score that at most `max_copy_counts` groups have alike is private to each, because any of them
    may be its origin. SHIFT_SQUARES has only the tests without a cluster. Returns the block count.
    """
    means, values, holders, clusters = columns
    max_copy_counts, group_scales = groups
    mean, inverse_unit, private_square_factor = scales
    last_blocks, block_count = scratch, 0
    for group in range(len(cells[3])):
        scale, first_block = group_scales[group], block_count
        max_copy_count = max_copy_counts[group]
        shift_sum = square_sum = weight_sum = private_count = 0
        keys, cell_values = load_group(cells, group)
        for cell in range(np.uint64(len(keys))):
            intrinsics.prefetch(holders, _get_later_key(keys, cell) * holders.shape[1])
            intrinsics.prefetch(values, _get_later_key(keys, cell))
            key = keys[cell]
            holder_count = holders[key, GROUP_COUNT]
            is_private = holder_count <= max_copy_count and (
                holder_count == 1 or is_at_mean(cell_values[cell], means[key])
            )
            if is_private:
                shift = (values[key] - mean) * inverse_unit
                square = shift * shift * private_square_factor
                private_count += 1
            else:
                factor, weight = _compute_shift_factors(holder_count)
                shift = (cell_values[cell] - means[key]) * inverse_unit * factor
                square = shift * shift
                weight_sum += int(weight * scale)
            shift_sum += int(shift * scale)
            if len(clusters) == 0 or clusters[key] < 0:
                square_sum += int(square * scale)
                continue
            if last_blocks[clusters[key]] <= first_block:  # one more than the cluster's last block
                blocks[block_count, 0] = group * len(last_blocks) + clusters[key]
                blocks[block_count, 1] = blocks[block_count, 2] = 0
                block_count += 1
                last_blocks[clusters[key]] = block_count
            blocks[last_blocks[clusters[key]] - 1, 1] += int(shift * scale)
            blocks[last_blocks[clusters[key]] - 1, 2] += is_private
        sums[queries.SHIFT_SUM, group], sums[queries.SHIFT_SQUARES, group] = shift_sum, square_sum
        sums[queries.SHARED_WEIGHT, group] = weight_sum
        sums[queries.PRIVATE_COUNT, group] = private_count
    return block_count


@compile_inline_helper
def _compute_shift_factors(holder_count: Any) -> tuple[float, float]:
    """Return a shared test's shift for each unit of a cell's deviation, and the cell's weight."""
    other_count = holder_count - 1
    ratio = 1 / (np.float64(holder_count) * other_count)
    return ratio * holder_count, ratio * other_count
