"""The passes over a partition's cells that answer `moment_queries`.

Arrays by key are those of a `SampleCells`. A key outside the sample has the weight 0. The inner
loops have no branches, and compare floats as integers, so that LLVM vectorizes them.
"""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index.cell_access import (
    NULL_WEIGHT,
    SCORE_WEIGHT,
    VALUE,
    WEIGHT,
    is_at_mean,
    load_group,
    order_float,
    restore_float,
)
from forkline.pooling.index.entry_sums import HIGHEST_SCORE, LOWEST_SCORE
from forkline.pooling.queries import moment_queries as queries

_MAX_INTEGER = 2**63 - 1


@compile_inline_helper
def _mask(value: float, is_kept: bool) -> float:
    """Unlike a product, this also gives 0 for a `value` that is not finite."""
    return value if is_kept else 0.0


@compile_kernel
def measure_cells(cells: Any, weights: Any, counts: Any) -> tuple[float, float]:
    """Count each group's cells, and return the lowest and the highest value."""
    keys, columns, lowest, highest = cells.entries.keys, cells.entries.columns, np.inf, -np.inf
    for group in range(len(counts)):
        low, high, count = _MAX_INTEGER, -_MAX_INTEGER, 0
        for i in range(load_group(cells, group)):
            is_cell = (weights[keys[i]] > 0) & (columns[WEIGHT, i] > 0)
            bits, count = order_float(columns[VALUE, i]), count + is_cell
            low = min(low, bits if is_cell else _MAX_INTEGER - 1)
            high = max(high, bits if is_cell else 1 - _MAX_INTEGER)
        counts[group] = count
        if count:
            lowest, highest = min(lowest, restore_float(low)), max(highest, restore_float(high))
    return lowest, highest


@compile_kernel
def measure_entries(
    keys: Any, key_sums: Any, worker_counts: Any, imputed_score: float
) -> tuple[int, float, float]:
    """Return the fields of `Totals` about entries. `imputed_score` is NaN without one."""
    lowest, highest, has_null, count = np.inf, -np.inf, False, 0
    for key in keys:
        if key_sums[SCORE_WEIGHT, key]:
            low, high = key_sums[LOWEST_SCORE, key], key_sums[HIGHEST_SCORE, key]
            lowest, highest = min(lowest, low), max(highest, high)
            count += (worker_counts[key] > 1) & is_at_mean(low, low + (high - low) / 2)
        has_null |= key_sums[NULL_WEIGHT, key] > 0
    if has_null and not np.isnan(imputed_score):
        return count, min(lowest, imputed_score), max(highest, imputed_score)
    return count, lowest, highest


@compile_inline_helper
def _split_float(bits: Any) -> Any:
    """Return the signed mantissa of a float, and its exponent field, which is at least 1."""
    exponent = (bits >> 52) & 2047
    mantissa = bits & (2**52 - 1) | np.int64(exponent > 0) << 52
    return -mantissa if bits < 0 else mantissa, max(1, exponent)


@compile_kernel
def sum_tests(
    is_selected: Any, values: Any, worker_counts: Any, mantissa_sums: Any, limits: Any
) -> tuple[int, int, int, int]:
    """Add the selected values exactly, and widen `limits` to their range.

    Returns the four counts of `Totals`.
    Values near the largest magnitude are aligned with it, so that their sums stay in registers.
    """
    test_count = shared_count = worker_sum = max_worker_count = 0
    value_bits, limit_bits = values.view(np.int64), limits.view(np.int64)
    lowest, highest = order_float(limits[0]), order_float(limits[1])
    for test in range(len(values)):
        is_test, ordered = is_selected[test], order_float(values[test])
        worker_count = worker_counts[test] * is_test
        lowest = min(lowest, ordered if is_test else 2**63 - 1)
        highest = max(highest, ordered if is_test else -(2**63 - 1))
        test_count += is_test
        shared_count += worker_count > 1
        worker_sum += worker_count
        max_worker_count = max(max_worker_count, worker_count)
    limits[0], limits[1] = restore_float(lowest), restore_float(highest)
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
def sum_residuals(is_selected: Any, columns: Any, centering: Any, sums: Any) -> None:
    """Fill `TestMoments.sums`. `centering` is (mean, own mean, inverse unit, scale)."""
    values, weights, worker_counts = columns
    mean, _, inverse_unit, scale = centering
    weight_sum = weight_squares = weight_fourths = squares = cubes = fourths = 0
    weighted_total = shared_total = shared_squares = 0
    for test in range(len(values)):  # the sums stay in vector registers
        weight = weights[test]
        residual = weight * _mask(values[test] - mean, is_selected[test]) * inverse_unit
        square, worker_count = residual * residual, worker_counts[test]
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
    sums[queries.WEIGHT_SQUARES] = weight_squares
    sums[queries.WEIGHT_FOURTH_POWERS] = weight_fourths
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
def count_codes(is_selected: Any, codes: Any, counts: Any) -> None:
    for test in range(len(codes)):
        counts[np.uint32(codes[test])] += is_selected[test]


@compile_kernel
def sum_by_label(is_selected: Any, columns: Any, centering: Any, sums: Any) -> None:
    """Fill the answer to `TagSumsQuery`. A test without the tag has the label -1."""
    values, weights, own_values, codes, labels = columns
    mean, own_mean, inverse_unit, scale = centering
    for test in range(len(values)):
        if not is_selected[test]:
            continue
        weight, label = weights[test], labels[np.uint32(codes[test])]
        residual = weight * (values[test] - mean) * inverse_unit
        own_residual = weight * (own_values[test] - own_mean) * inverse_unit
        for row, term in enumerate((weight, residual, own_residual)):
            if label >= 0:
                sums[row, label] += int(term * scale)
            else:
                sums[row, -2] += int(term * scale)
                sums[row, -1] += int(term * term * scale)


@compile_kernel
def sum_branches(
    cells: Any, columns: Any, max_copy_counts: Any, centering: Any, sums: Any
) -> tuple[int, int, float]:
    """Fill `GroupMoments.sums` for a `BranchMomentsQuery`, and return its other fields.

    Deleting a group shifts the mean of a test that others hold too, and removes a private test.
    """
    values, weights, means, group_counts = columns
    mean, _, inverse_unit, scale = centering
    keys, loaded = cells.entries.keys, cells.entries.columns
    cell_squares = noise_squares = max_weight_bits = 0
    for group in range(len(max_copy_counts)):
        weight_sum = residual_sum = shift_sum = shift_squares = private_weight = 0
        max_copy_count, largest_bits = max_copy_counts[group], 0
        for i in range(load_group(cells, group)):
            key, value = keys[i], loaded[VALUE, i]
            weight, test_mean, count = weights[key], means[key], np.float64(group_counts[key])
            is_cell = (weight > 0) & (loaded[WEIGHT, i] > 0)
            weight = _mask(weight, is_cell)
            residual = _mask(values[key] - mean, is_cell) * inverse_unit
            distance = _mask(value - test_mean, is_cell) * inverse_unit
            is_private = (count <= 1) | (count <= max_copy_count) & is_at_mean(value, test_mean)
            ratio = weight / (count * (count - 1))
            private_weight += int(_mask(weight, is_private) * scale)
            shift = weight * residual if is_private else ratio * count * distance
            weight = weight if is_private else ratio * (count - 1)
            fixed_weight = weight * scale
            weight_sum += int(fixed_weight)
            residual_sum += int(fixed_weight * (residual + distance))
            shift_sum += int(shift * scale)
            shift_squares += int(shift * shift * scale)
            cell_squares += int(fixed_weight * weight)
            noise = residual * residual + distance * distance
            noise_squares += int(fixed_weight * weight * noise)
            largest_bits = max(largest_bits, order_float(weight))
        max_weight_bits = max(max_weight_bits, largest_bits)  # LLVM needs one for each loop.
        totals = weight_sum, residual_sum, residual_sum, shift_sum, shift_squares, private_weight
        for row, total in enumerate(totals):
            sums[row, group] = total
    return cell_squares, noise_squares, restore_float(max_weight_bits)


@compile_kernel
def sum_noise(cells: Any, columns: Any, centering: Any, sums: Any) -> tuple[int, int, float]:
    """Fill `GroupMoments.sums` for a `FactorNoiseQuery`, and return its other fields.

    `columns` has each key's value, the weight of one of its slots and the mean of its slots.
    """
    (values, slot_weights, means), (mean, _, inverse_unit, scale) = columns, centering
    keys, loaded = cells.entries.keys, cells.entries.columns
    cell_squares = noise_squares = max_weight_bits = 0
    for group in range(len(sums)):
        weight_sum = largest_bits = 0
        for i in range(load_group(cells, group)):
            weight = slot_weights[keys[i]] * loaded[WEIGHT, i]
            residual = _mask(values[keys[i]] - mean, weight > 0) * inverse_unit
            distance = _mask(loaded[VALUE, i] - means[keys[i]], weight > 0) * inverse_unit
            weight_sum += int(weight * scale)
            cell_squares += int(weight * weight * scale)
            noise = residual * residual + distance * distance
            noise_squares += int(weight * weight * scale * noise)
            largest_bits = max(largest_bits, order_float(weight))
        sums[group], max_weight_bits = weight_sum, max(max_weight_bits, largest_bits)
    return cell_squares, noise_squares, restore_float(max_weight_bits)


@compile_kernel
def sum_joint_weights(cells: Any, columns: Any, is_by_slot: bool, last_rows: Any, rows: Any) -> int:
    """Write a key and a weight to `rows` for each label of each group, and return their number.

    It returns -1 if they do not fit. `last_rows` has a zero for each label. `columns` has, by key,
    the weight of one of its cells or slots, and its label.
    """
    (weights, labels), keys, row_count = columns, cells.entries.keys, 0
    for group in range(len(cells.rows)):
        first_row = row_count
        for i in range(load_group(cells, group)):
            label = labels[keys[i]]
            if label < 0 or cells.entries.columns[WEIGHT, i] == 0:
                continue
            if last_rows[label] <= first_row:  # one more than the index of the label's last row
                if row_count == len(rows):
                    return -1
                rows[row_count, 0], rows[row_count, 1] = group * len(last_rows) + label, 0
                row_count += 1
                last_rows[label] = row_count
            weight = weights[keys[i]] * (cells.entries.columns[WEIGHT, i] if is_by_slot else 1.0)
            rows[np.uint64(last_rows[label] - 1), 1] += int(weight)
    return row_count
