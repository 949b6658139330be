"""The passes over a partition's cells that answer `moment_queries`."""

from typing import Any

import numpy as np

from forkline.compiled import intrinsics
from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index.cell_access import (
    GROUP_COUNT,
    WORKER_COUNT,
    find_run_end,
    is_at_mean,
    load_group,
    load_weights,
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


@compile_inline_helper
def _get_weight(weights: Any, index: Any) -> Any:
    """`weights` is empty if all tests have the weight 1."""
    return weights[index] if len(weights) else 1.0


@compile_kernel
def sum_residuals(is_selected: Any, columns: Any, centering: Any, sums: Any) -> None:
    """Fill `TestMoments.sums`. `centering` is (mean, own mean, inverse unit, scale)."""
    values, weights, holders = columns
    mean, _, inverse_unit, scale = centering
    weight_sum = weight_squares = weight_fourths = squares = cubes = fourths = 0
    weighted_total = shared_total = shared_squares = 0
    for test in range(len(values)):  # the sums stay in vector registers
        weight = _get_weight(weights, test) * is_selected[test]
        residual = weight * ((values[test] if is_selected[test] else mean) - mean) * inverse_unit
        square, worker_count = residual * residual, holders[test, WORKER_COUNT]
        fixed_residual, fixed_square = int(residual * scale), int(square * scale)
        weight_sum += int(weight * scale)
        weight_squares += int(weight * weight * scale)
        weight_fourths += int(weight * weight * weight * weight * scale)
        squares += fixed_square
        cubes += int(square * residual * scale)
        fourths += int(square * square * scale)
        weighted_total += fixed_residual * worker_count
        shared_total += fixed_residual if worker_count > 1 else 0
        shared_squares += fixed_square if worker_count > 1 else 0
    sums[queries.WEIGHT_SQUARES], sums[queries.WEIGHT_FOURTH_POWERS] = (
        weight_squares,
        weight_fourths,
    )
    sums[queries.TEST_WEIGHT], sums[queries.FOURTH_POWERS] = weight_sum, fourths
    sums[queries.SQUARES], sums[queries.CUBES] = squares, cubes
    sums[queries.WORKER_WEIGHTED_SUM] = weighted_total
    sums[queries.SHARED_SUM], sums[queries.SHARED_SQUARES] = shared_total, shared_squares


@compile_kernel
def fill_histogram(is_selected: Any, values: Any, scales: Any, scratch: Any, counts: Any) -> None:
    """Add each selected value to the two points around it, so that its mean is kept.

    The points are the floats with HISTOGRAM_MANTISSA_BITS, so the bits of a distance give its
    index. `scales` is (lowest score, highest score, fixed-point scale). `scratch` has one float.
    """
    lowest, highest, scale = scales
    factor, bits = (1 - 2 * queries.HISTOGRAM_OFFSET), scratch.view(np.int64)
    shift = 52 - queries.HISTOGRAM_MANTISSA_BITS
    scratch[0] = queries.HISTOGRAM_OFFSET
    first_bits = bits[0]
    for test in range(len(values)):
        if is_selected[test]:
            below, above = values[test] - lowest, highest - values[test]
            distance = max(0.0, min(below, above)) / (highest - lowest)
            scratch[0] = min(0.5, distance * factor + queries.HISTOGRAM_OFFSET)
            index, step = (bits[0] - first_bits) >> shift, 1
            inner_count = int((bits[0] & ((1 << shift) - 1)) * (scale / (1 << shift)))
            if above < below:
                index, step = 2 * queries.HISTOGRAM_MIDDLE - index, -1
            counts[index] += int(scale) - inner_count
            counts[index + step] += inner_count


@compile_kernel
def sum_by_label(is_selected: Any, columns: Any, centering: Any, sums: Any) -> None:
    """Fill the answer to `TagSumsQuery`. A test without the tag has the label -1."""
    values, weights, own_values, labels = columns
    mean, own_mean, inverse_unit, scale = centering
    for test in range(len(values)):
        if not is_selected[test]:
            continue
        weight, column = _get_weight(weights, test), labels[test] if labels[test] >= 0 else -2
        residual = weight * (values[test] - mean) * inverse_unit
        own_residual = weight * (own_values[test] - own_mean) * inverse_unit
        for row, term in enumerate((weight, residual, own_residual)):
            sums[row, column] += int(term * scale)
            sums[row, -1] += int(term * term * scale) if column < 0 else 0


@compile_kernel
def sum_branches(
    cells: Any, columns: Any, max_copy_counts: Any, centering: Any, sums: Any
) -> tuple[int, int, float]:
    """Fill `GroupMoments.sums` for a `BranchMomentsQuery`, and return its other fields.

    Deleting a group shifts the mean of a test that others hold too, and removes a private test.
    """
    values, weights, means, holders = columns
    mean, own_mean, inverse_unit, scale = centering
    cell_squares, noise_squares, max_cell_weight = 0, 0, 0.0
    for group in range(len(cells[3])):
        weight_sum = residual_sum = own_sum = shift_sum = shift_squares = private_weight = 0
        (keys, cell_values), max_copy_count = load_group(cells, group), max_copy_counts[group]
        for cell in range(np.uint64(len(keys))):
            intrinsics.prefetch(holders, _get_later_key(keys, cell) * holders.shape[1])
            intrinsics.prefetch(values, _get_later_key(keys, cell))
            key = keys[cell]
            holder_count, weight = holders[key, GROUP_COUNT], _get_weight(weights, key)
            residual = (values[key] - mean) * inverse_unit
            distance = (cell_values[cell] - means[key]) * inverse_unit
            if holder_count <= max_copy_count and (
                holder_count == 1 or is_at_mean(cell_values[cell], means[key])
            ):
                shift = weight * residual
                private_weight += int(weight * scale)
            else:
                ratio = weight / (np.float64(holder_count) * (holder_count - 1))
                shift, weight = ratio * holder_count * distance, ratio * (holder_count - 1)
            fixed_weight = weight * scale
            weight_sum += int(fixed_weight)
            residual_sum += int(fixed_weight * (residual + distance))
            own_sum += int(fixed_weight * ((cell_values[cell] - own_mean) * inverse_unit))
            shift_sum += int(shift * scale)
            shift_squares += int(shift * shift * scale)
            cell_squares += int(fixed_weight * weight)
            noise = residual * residual + distance * distance
            noise_squares += int(fixed_weight * weight * noise)
            max_cell_weight = max(max_cell_weight, weight)
        totals = weight_sum, residual_sum, own_sum, shift_sum, shift_squares, private_weight
        for row, total in enumerate(totals):
            sums[row, group] = total
    return cell_squares, noise_squares, max_cell_weight


@compile_kernel
def sum_parts(
    cells: Any, part_branches: Any, columns: Any, centering: Any, scratch: Any, sums: Any
) -> None:
    """Fill `GroupMoments.sums` for a `FactorMomentsQuery`.

    `scratch` is (slots, cell weights). The first starts with two zeros for each key. The
    second is empty, or gets the weight w s of each cell in the order of the parts.
    """
    values, weights, means, holders = columns
    mean, own_mean, inverse_unit, scale = centering
    (branch_slots, cell_weights), start, cell_count = scratch, 0, 0
    while start < len(part_branches):
        end = find_run_end(part_branches, start)
        is_split = end > start + 1
        for part in range(start, end if is_split else start):
            keys, slots = load_group(cells, part)[0], load_weights(cells, part)
            for cell in range(len(keys)):
                state = branch_slots[keys[cell]]  # the branch's slots, and its last part
                state[0], state[1] = slots[cell] + state[0] * (state[1] == end), end
        for part in range(start, end):
            (keys, cell_values), slots = load_group(cells, part), load_weights(cells, part)
            weight_sum = residual_sum = own_sum = 0
            for cell in range(len(keys)):
                key = keys[cell]
                divisor = branch_slots[key, 0] if is_split else slots[cell]
                divisor *= holders[key, GROUP_COUNT]
                weight = _get_weight(weights, key) * slots[cell] / divisor
                residual = (values[key] - mean + (cell_values[cell] - means[key])) * inverse_unit
                weight_sum += int(weight * scale)
                residual_sum += int(weight * scale * residual)
                own_sum += int(weight * scale * ((cell_values[cell] - own_mean) * inverse_unit))
                if len(cell_weights):
                    cell_weights[cell_count + cell] = weight
            cell_count += len(keys)
            for row, total in enumerate((weight_sum, residual_sum, own_sum)):
                sums[row, part] = total
        start = end


@compile_kernel
def sum_part_noise(
    cells: Any, order: Any, columns: Any, centering: Any, scratch: Any
) -> tuple[int, int, float]:
    """Merge the cells of each group's parts, and return the last three fields of `GroupMoments`.

    `order` has the parts sorted by group, their groups, and the index of the first cell of each.
    `scratch` is (two zeros for each key, the cell weights of `sum_parts`, room for the keys).
    """
    (parts, groups, cell_starts), (values, _, means, _) = order, columns
    (mean, _, inverse_unit, scale), (totals, cell_weights, group_keys) = centering, scratch
    cell_squares, noise_squares, max_cell_weight, start = 0, 0, 0.0, 0
    while start < len(parts):
        end, key_count = find_run_end(groups, start), 0
        for index in range(start, end):
            keys, cell_values = load_group(cells, parts[index])
            for cell in range(len(keys)):
                key, weight = keys[cell], cell_weights[cell_starts[index] + cell]
                group_keys[key_count] = key
                key_count += totals[key, 0] == 0 < weight
                totals[key, 0] += weight
                totals[key, 1] += weight * ((cell_values[cell] - means[key]) * inverse_unit)
        for key in group_keys[:key_count]:
            weight, distance = totals[key, 0], totals[key, 1]
            residual = weight * ((values[key] - mean) * inverse_unit)
            cell_squares += int(weight * weight * scale)
            noise_squares += int((residual * residual + distance * distance) * scale)
            max_cell_weight, totals[key, 0], totals[key, 1] = max(max_cell_weight, weight), 0, 0
        start = end
    return cell_squares, noise_squares, max_cell_weight


@compile_kernel
def sum_joint_weights(cells: Any, columns: Any, scale: float, last_rows: Any, rows: Any) -> int:
    """Write a key and a weight to `rows` for each label of each group, and return their number.

    It returns -1 if they do not fit. `last_rows` has a zero for each label.
    """
    weights, holders, labels = columns
    row_count = 0
    for group in range(len(cells[3])):
        first_row = row_count
        keys, _ = load_group(cells, group)
        for key in keys:
            label = labels[key]
            if label < 0:
                continue
            if last_rows[label] <= first_row:  # one more than the index of the label's last row
                if row_count == len(rows):
                    return -1
                rows[row_count, 0], rows[row_count, 1] = group * len(last_rows) + label, 0
                row_count += 1
                last_rows[label] = row_count
            weight = _get_weight(weights, key) / holders[key, GROUP_COUNT]
            rows[last_rows[label] - 1, 1] += int(weight * scale)
    return row_count
