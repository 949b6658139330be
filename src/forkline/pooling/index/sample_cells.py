"""The cells of a `Sample` in one partition, which are all that its interval depends on."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_table import Cells, CellTable
from forkline.pooling.index.tag_table import TagColumn
from forkline.pooling.scores.score_queries import Sample


@dataclass(frozen=True)
class SampleCells:
    """The tests of a `Sample` in this partition, and their cells."""

    table: CellTable  # of all tests of the metric; `table.means` are this run's scores
    tests: Array | None  # key indexes; None for all keys, which is faster if most are selected
    is_selected: Array  # of each of `tests`
    cells: Cells  # of the selected tests
    values: Array  # of each key: its mean, its difference to the other run, or its pass rate

    def take_rows(self, column: Array) -> Array:
        """Return the rows of `tests` from an array with a row for each key."""
        return column if self.tests is None else np.take(column, self.tests, axis=0)


class CellSource(Protocol):
    """One partition's cells; see `ScoreSnapshot`."""

    def get_cells(self, sample: Sample) -> SampleCells: ...

    def get_tag(self, sample: Sample, name: str) -> TagColumn: ...

    def list_sole_group_pairs(self, sample: Sample) -> Array: ...

    def sum_by_record(self, sample: Sample, values: Array) -> Array: ...
