"""The estimate with equal weights for one run's siblings, on the tests of a comparison.

A fork may be sized by its score on some tests only, so no other tests can stand in for them. The
exact estimate reads a cell for each lineage and test. A large run has too many to store, and has a
`Correction` of its branches for all of its tests and for each of its slices instead.
"""

import numpy as np
from msgspec import Struct, structs

from forkline.pooling.design.sibling_weights import SiblingTree
from forkline.pooling.numerics.arithmetic import sum_by_group
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.moment_queries import (
    RESIDUAL_SUM,
    WEIGHT,
    PartSumsQuery,
)
from forkline.pooling.queries.paired_queries import (
    CellSumsQuery,
    FactorSource,
    MatrixName,
    MatrixSource,
    Multipliers,
    PairedQuery,
)
from forkline.pooling.queries.score_queries import MAX_SLICES_PER_TAG, Sample, SliceSumsQuery
from forkline.pooling.scores.sample_sums import has_equal_siblings
from forkline.pooling.scores.score_fit import ScoreFit

# A `Correction` also applies to a sample that lacks at most this share of its tests.
_MAX_OMITTED_SHARE = 0.02
# The lineages of a large run with mostly private tests have few more cells than its branches.
_MAX_EXACT_CELLS_PER_TEST = 4
# Each tag takes a pass over the scores. Beyond these limits, slices need the index.
_MAX_TAG_COUNT, _MAX_MULTIPLIER_COUNT = 8, 2**22


class Lineages(Struct, frozen=True):
    """The last factor of a matrix, whose groups are the lineages."""

    tree: SiblingTree
    columns: Integers  # of each lineage's branch

    def sum_equal_siblings(self, sums: Floats) -> Floats | None:
        """Return the lineages' `sums` by branch with equal siblings, or None if they are equal."""
        equal = self.tree.equalize_siblings(sums, np.zeros(len(self.columns), np.int32))
        return equal and self.sum_by_branch(sums * equal.multipliers)

    def sum_by_branch(self, sums: Floats) -> Floats:
        """Return the lineages' `sums` by column of the branches."""
        return np.array([sum_by_group(self.columns, row) for row in sums])


class Correction(Struct, frozen=True):
    """Converts the branches' sums with `ScoreMatrix.sibling_shares` to the exact ones."""

    slice_tags: dict[str, str]
    test_count: int
    sibling_index: int  # in `sibling_shares`
    is_uneven: bool
    ratios: Floats  # of each branch's weight
    offsets: Floats  # of each branch's mean


class SiblingSummary(Struct, frozen=True):
    """What the estimate with equal siblings needs beside the hypothesis's matrix."""

    tree: SiblingTree | None = None  # of the branches, unless they are merged
    lineages: Lineages | None = None  # if the matrix has their factor
    corrections: list[Correction] = []  # if it lacks that factor, and the branches do not suffice
    exact: tuple[MatrixName, Lineages] | None = None  # for other samples; needs the index
    even_test_count: int = 0  # the run's tests, if `Factor.is_even_on` holds for them; otherwise 0

    def is_even_on(self, sample: Sample, test_count: int) -> bool:
        """Return whether the `test_count` compared tests of `sample` need no equal weights."""
        if not self.even_test_count or sample.slice_tags:
            return False
        return test_count == self.even_test_count or bool(self.find_correction(sample, test_count))

    def find_correction(self, sample: Sample, test_count: int) -> Correction | None:
        """Return the correction for `sample`, which has `test_count` tests in the comparison."""
        for item in self.corrections:
            is_close = abs(test_count - item.test_count) <= _MAX_OMITTED_SHARE * item.test_count
            if is_close and item.slice_tags == sample.slice_tags:
                return item
        return None


def summarize_siblings(
    fit: ScoreFit, source: MatrixSource, *, is_large: bool, has_slices: bool
) -> Rounds[tuple[MatrixName, SiblingSummary | None]]:
    """Return the matrix of a hypothesis whose `fit` has lineages, and the summary of those."""
    sums, factors, columns = (
        fit.details.sums,
        fit.details.sums.runs[0].factors,
        source.factors[0].columns,
    )
    branches, parts = factors[0], factors[0].split_groups(factors[-1])
    if has_equal_siblings(sums.sample, fit.totals, parts.grouping):
        return source.name_matrix(), None
    even_test_count = fit.test_count if factors[-1].is_even_on(sums.sample) else 0
    assert parts.siblings
    tree, part_count = None, len(parts.branches)
    if columns.max() == len(columns) - 1:
        tree = SiblingTree.from_nodes(branches.records.columns, branches.labels, branches.labels)
        if part_count == len(columns):
            name = structs.replace(source, multipliers=[None]).name_matrix()
            return name, SiblingSummary(tree, even_test_count=even_test_count)
    lineages = Lineages(parts.siblings, columns[parts.branches])
    factor = FactorSource(
        parts.grouping, np.arange(part_count), np.ones(part_count), parts.branches
    )
    exact_name = structs.replace(source, factors=[*source.factors, factor]).name_matrix()
    totals = fit.totals
    max_cell_count = totals.test_count + totals.shared_count * (part_count - 1)
    if not is_large or max_cell_count <= _MAX_EXACT_CELLS_PER_TEST * totals.test_count:
        return exact_name, SiblingSummary(lineages=lineages, even_test_count=even_test_count)

    samples = [[] if even_test_count else [(sums.sample, fit.test_count)]]
    if has_slices:
        samples += yield from _list_slices(sums.sample, part_count)
    name, corrections = source.name_matrix(), list[Correction]()
    if any(samples):
        name, corrections = yield from _correct_branches(fit, source, lineages, samples, bool(tree))
    if even_test_count:  # Only `is_even_on` reads this one.
        corrections.append(Correction({}, even_test_count, 0, False, np.ones(0), np.zeros(0)))
    return name, SiblingSummary(tree, None, corrections, (exact_name, lineages), even_test_count)


def _list_slices(sample: Sample, lineage_count: int) -> Rounds[list[list[tuple[Sample, int]]]]:
    """Return the slices of each tag and their test counts, or none if they exceed the limits."""
    [sums] = yield [SliceSumsQuery(sample)]
    tags = [
        [(structs.replace(sample, slice_tags={tag: value}), n) for value, (n, _) in row.items()]
        for tag, row in sums.items()
        if 0 < len(row) <= MAX_SLICES_PER_TAG
    ]
    is_small = sum(map(len, tags)) * lineage_count <= _MAX_MULTIPLIER_COUNT
    return tags if is_small and len(tags) <= _MAX_TAG_COUNT else []


def _correct_branches(
    fit: ScoreFit,
    source: MatrixSource,
    lineages: Lineages,
    samples: list[list[tuple[Sample, int]]],
    keeps_branch_weights: bool,
) -> Rounds[tuple[MatrixName, list[Correction]]]:
    """Return a matrix with `sibling_shares` for each list of `samples`, and their corrections.

    A cell's share is multiplied by the mean multiplier of its records. That pairs the tests. The
    offsets add the rest of the run's own shift, which is within the cells.
    """
    sums, convert_sums = fit.details.sums, fit.details.terms.convert_sums
    factors, centering = sums.runs[0].factors, sums.centerings[0]
    parts = factors[0].split_groups(factors[-1])
    part_sums = [sums.parts[len(factors) - 1] for _ in samples[0]]
    if slices := [sample for row in samples[1:] for sample, _ in row]:
        [[answer]] = yield [PartSumsQuery(slices, [centering] * len(slices), [parts.grouping])]
        part_sums.extend(answer)
    all_rows, multipliers = map(convert_sums, part_sums), list[Multipliers | None]()
    queries, exact_sums = [], []
    for index, row in enumerate(samples):
        table = np.ones((len(row) + bool(index), len(parts.branches)))
        for column, (sample, test_count) in enumerate(row):
            rows = next(all_rows)
            if equal := lineages.tree.equalize_siblings(rows, parts.branches):
                table[column] = equal.multipliers
                if keeps_branch_weights:
                    weights = sum_by_group(parts.branches, rows[WEIGHT])
                    table[column] *= _divide(weights, equal.branch_sums[WEIGHT])[parts.branches]
            weights, totals = lineages.sum_by_branch(rows * table[column])
            exact_sums.append((weights, totals, test_count, bool(equal)))
            queries.append(CellSumsQuery(sample, centering, 0, len(weights), index))
        tags = [item for sample, _ in row for item in sample.slice_tags.items()]
        tag, values = tags[0][0] if tags else "", [value for _, value in tags]
        item = Multipliers(parts.record_parts, np.ascontiguousarray(table.T), tag, values)
        multipliers.append(item if (table != 1).any() else None)
    name, corrections = structs.replace(source, multipliers=multipliers).name_matrix(), []
    answers = yield [PairedQuery([name], 0, query) for query in queries]
    for query, answer, fields in zip(queries, answers, exact_sums, strict=True):
        (weights, totals, test_count, is_uneven), paired = fields, convert_sums(answer.sums)
        offsets = _divide(totals, weights) - _divide(paired[RESIDUAL_SUM], paired[WEIGHT])
        corrections.append(
            Correction(
                query.sample.slice_tags,
                test_count,
                query.sibling_index or 0,
                is_uneven,
                _divide(weights, paired[WEIGHT]),
                offsets * fit.details.unit,
            )
        )
    return name, corrections


def _divide(numerators: Array, denominators: Array) -> Floats:
    return np.asarray(numerators / np.where(denominators > 0, denominators, np.inf))
