"""Answers the queries of a comparison from the snapshots of its record sets."""

from dataclasses import replace
from typing import Any

from forkline.pooling.answers.matrix_pair import MatrixPair
from forkline.pooling.answers.run_index import RunSnapshot
from forkline.pooling.answers.score_matrix import MatrixBuilder
from forkline.pooling.answers.score_snapshot import ScoreSnapshot
from forkline.pooling.queries.evidence_queries import Query, SideQuery


class PairSnapshot:
    """The same partition of run A, of run B, and of their union if the method needs it."""

    def __init__(self, a: RunSnapshot, b: RunSnapshot, union: RunSnapshot | None = None) -> None:
        self._sides = [
            replace(
                run, scores=ScoreSnapshot(run.scores.selection.pair_with(other.scores.selection))
            )
            for run, other in ((a, b), (b, a))
        ]
        self._matrices = MatrixPair([MatrixBuilder(run.scores.selection) for run in self._sides])
        self._sides += [union] if union else []

    def answer_query(self, query: Query) -> Any:
        """Return this partition's answer to a `SideQuery` or a `PairedQuery`. Thread-safe."""
        if not isinstance(query, SideQuery):
            return self._matrices.answer_query(query)
        return self._sides[query.side].answer_query(query.query)
