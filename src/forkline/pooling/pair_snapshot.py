"""Answers the queries of a comparison from the snapshots of its record sets."""

from typing import Any, Protocol

from forkline.pooling.queries import Query, SideQuery


class Snapshot(Protocol):
    def answer_query(self, query: Query) -> Any: ...


class PairSnapshot:
    """One partition of run A, of run B, and of their union if the method needs it."""

    def __init__(self, *snapshots: Snapshot) -> None:
        self._snapshots = snapshots

    def answer_query(self, query: Query) -> Any:
        assert isinstance(query, SideQuery)
        return self._snapshots[query.side].answer_query(query.query)
