"""Searching the index of a node's copies gives what filtering and sorting all runs gives."""

import random

import pytest

from forkline.metadata.model import Run, Stream
from forkline.replication.witness import listing_index
from forkline.replication.witness.listing_index import (
    decode_position,
    list_index_keys,
    search_index,
)
from forkline.schema import RunConfig, RunFilter
from forkline.storage.sorted_table import SqliteTable

TIMES = (0.0, 1e-9, 1.0, 1.5, 2.0, 1.8e9, 1.8e9 + 0.001)


def draw_labels(rng):
    return {name: rng.choice("xxxy") for name in rng.sample(["a", "b", "é /"], rng.randint(0, 2))}


def draw_run(rng, run_id):
    state = rng.choice(("open", "fenced", "closed", "closed"))
    is_deleted = rng.random() < 0.3
    return Run(
        run_id=run_id,
        config=RunConfig(labels={} if is_deleted else draw_labels(rng)),
        created_at=rng.choice(TIMES),
        streams=(Stream(stream_id="", replicas=(), epochs={}, opened_at=0, state=state),),
        result=b"{}" if state == "closed" else None,
        is_deleted=is_deleted,
    )


def draw_id(rng, max_length):
    return "".join(rng.choices("-.0Az_", k=rng.randint(1, max_length)))


def list_expected_ids(runs, run_filter):
    start, end = run_filter.created_after, run_filter.created_before
    matches = [
        run
        for run in runs
        if run.state in ([run_filter.state] if run_filter.state else ["open", "sealing", "sealed"])
        and run_filter.labels.items() <= run.labels.items()
        and run.run_id.startswith(run_filter.prefix)
        and (start is None or run.created_at >= start)
        and (end is None or run.created_at < end)
    ]
    if run_filter.order == "id":
        return sorted(run.run_id for run in matches)
    return [
        run_id for _, run_id in sorted(((r.created_at, r.run_id) for r in matches), reverse=True)
    ]


@pytest.mark.parametrize("max_scanned_entries", [4, 2000])
def test_pages_hold_exactly_the_matches_in_order(tmp_path, monkeypatch, max_scanned_entries):
    monkeypatch.setattr(listing_index, "MAX_SCANNED_ENTRIES", max_scanned_entries)
    rng = random.Random(0)
    runs = [draw_run(rng, run_id) for run_id in sorted({draw_id(rng, 3) for _ in range(300)})]
    table = SqliteTable(tmp_path / "table")
    table.write({key: b"" for run in runs for key in list_index_keys(run)})
    for _ in range(400):
        run_filter = RunFilter(
            state=rng.choice((None, None, "open", "sealing", "sealed", "deleted")),
            labels=draw_labels(rng),
            prefix=rng.choice(("", draw_id(rng, 2))),
            created_after=rng.choice((None, None, -1.0, rng.choice(TIMES))),
            created_before=rng.choice((None, None, rng.choice(TIMES))),
            order=rng.choice(("id", "newest")),
        )
        run_ids, after, limit = [], "", rng.choice((1, 3, 100))
        while after is not None:
            page = search_index(table, run_filter, after, limit)
            assert len(page.positions) <= limit
            run_ids += [decode_position(run_filter.order, p)[1] for p in page.positions]
            after = page.end
        assert run_ids == list_expected_ids(runs, run_filter), run_filter
    table.close()
