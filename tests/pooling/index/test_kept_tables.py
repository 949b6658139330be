"""No table that an index keeps between reduces changes a bit of a document."""

import pickle
import random
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from forkline.errors import InvalidRequestError
from forkline.pooling.answers import score_snapshot, selected_scores
from forkline.pooling.answers.pair_snapshot import PairSnapshot
from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.index import cell_table, kept_tables
from forkline.pooling.methods import compute_comparison, compute_explanation, compute_result
from forkline.pooling.pool import encode_records, run_rounds
from forkline.pooling.queries.evidence_queries import merge_answers
from forkline.records.placeholders import ValidRoster
from forkline.schema import PoolingOptions


def draw_run(rng):
    """Return records, placeholders and options with a random subset of all features."""
    has = {name: rng.random() < 0.5 for name in ("trial", "retry", "null", "roster", "placed")}
    max_length, depth, test_count = rng.choice([1, 1, 3]), rng.randrange(4), rng.choice([6, 40])
    test_sets = [
        [f"t{test}" for test in {0, *rng.sample(range(test_count), rng.randint(0, 6))}]
        for _ in range(rng.choice([1, 4, 30]))
    ]

    def describe_worker(worker):
        lineage = ["root", str(worker % 3), str(worker % 7 // 2)][:depth]
        fields = {"worker_id": f"w{worker}", "lineage": lineage}
        return fields | ({"trial": str(worker % 9)} if has["trial"] and worker % 11 else {})

    def draw_scores():
        passes = rng.choices([0, 1, 1, None][: 3 + has["null"]], k=rng.randint(1, max_length))
        return {"score": passes, "cost": rng.uniform(-1, 1) * rng.choice([1e-9, *[1] * 40, 50])}

    records = []
    for worker in rng.choices(range(30), k=rng.randint(20, 45)):
        tests = test_sets[(worker + (rng.random() < 0.2)) % len(test_sets)]
        scores = {test: draw_scores() for test in tests}
        if has["null"] and rng.random() < 0.15:
            scores = dict.fromkeys(tests, rng.choice([None, {"cost": 1.0}]))
        tags = {test: {"repo": str(int(test[1:]) % 5)} for test in tests if scores[test]}
        record = {"scores": scores, "tags": tags, "evidence": {"prompt": [f"p{worker % 2}"]}}
        record |= describe_worker(worker) | ({"retry": rng.randrange(3)} if has["retry"] else {})
        records.append(record | ({"lineage": ["root", "copies"]} if rng.random() < 0.03 else {}))
    entries = [
        describe_worker(worker)
        | {"tests": test_sets[worker % len(test_sets)], "repeats": max_length}
        | ({} if has["placed"] else {"lineage": []})
        for worker in range(9 if has["trial"] else 32)
    ]
    placeholders = b"".join(ValidRoster(entries).iterate_placeholders()) * has["roster"]
    options = PoolingOptions(
        metric="score",
        missing_score=rng.choice(["unknown", "random", 0.0]),
        cluster_by=rng.choice([None, "repo"]),
        where=rng.choice([{}, {}, {"repo": "0"}]),
    )
    return list(dict.fromkeys(encode_records(records))), placeholders, options


class PartitionedRun:
    def __init__(self, placeholders, partition_count=1):
        count, self.rows = partition_count, {}
        self.indexes = [RunIndex(0, part, count, bool(placeholders)) for part in range(count)]
        [*_, self._planned_rows] = [index.add_records(placeholders) for index in self.indexes]

    def add_records(self, stored):
        for index in self.indexes:
            self.rows |= zip(stored, index.add_records(b"".join(stored)), strict=True)
        return self

    def take_snapshots(self, stored):
        rows = np.r_[self._planned_rows, [self.rows[record] for record in stored]]
        order = self.indexes[0].sort_records(rows)
        return self.indexes[0].build_columns(order), [x.take_snapshot(order) for x in self.indexes]


def iterate_steps(sides, options):
    """Yield None after each query of an explanation or a comparison, and then its document."""
    (columns, snapshots), answers = sides[0], None
    rounds = compute_explanation(columns, options)
    if len(sides) > 1:
        rounds = compute_comparison(columns, sides[1][0], None, options)
        snapshots = list(map(PairSnapshot, snapshots, sides[1][1]))
    while True:
        try:
            queries, answers = rounds.send(answers), []
        except (StopIteration, InvalidRequestError) as stop:
            yield msgspec.json.encode(stop.args[0])
            return
        for query in queries:
            answers.append(merge_answers(query, [part.answer_query(query) for part in snapshots]))
            yield None


@pytest.mark.parametrize("seed", range(24))
def test_interleaved_reads_of_a_growing_index_equal_those_of_new_indexes(seed, monkeypatch):
    rng = random.Random(seed)
    stored, placeholders, options = draw_run(rng)
    run, running, documents = PartitionedRun(placeholders, rng.choice([1, 1, 3])), {}, []
    monkeypatch.setattr(selected_scores, "MIN_KEPT_SCORE_COUNT", 0)
    monkeypatch.setattr(score_snapshot, "MIN_SLICED_SCORE_COUNT", 0)
    if seed % 5 == 0:
        monkeypatch.setattr(selected_scores, "_MIN_CACHE_BYTES", 0)
    while running or len(run.rows) < len(stored):
        if len(run.rows) < len(stored):
            run.add_records(stored[len(run.rows) :][: rng.randint(1, 12)])
            subsets = [
                [*run.rows][:1] + [record for record in run.rows if rng.random() < 0.9]
                for _ in range(rng.choice([1, 1, 1, 2]))
            ]
            running[iterate_steps(list(map(run.take_snapshots, subsets)), options)] = subsets
        for steps in rng.choices(list(running), k=rng.choice([20, 2000])):
            if steps in running and (document := next(steps)):
                documents.append((running.pop(steps), document))
        if rng.random() < 0.1:
            rng.choice(run.indexes).kept_tables.clear()
        if rng.random() < 0.1:
            run.indexes = pickle.loads(pickle.dumps(run.indexes))
    monkeypatch.undo()
    for subsets, document in documents:
        sides = [
            PartitionedRun(placeholders).add_records(x[::-1]).take_snapshots(x) for x in subsets
        ]
        assert document == list(iterate_steps(sides, options))[-1]


def build_large_run():
    """Return 330 records of 60 tests in four forks. The last 30 execute earlier workers again."""
    rng = random.Random(0)
    records = (
        {
            "worker_id": str(index % 300),
            "lineage": ["root", str(index % 4)],
            "scores": {f"t{test}": rng.random() for test in [*range(59), 60 + index % 300]},
        }
        for index in range(330)
    )
    stored = list(encode_records(records))
    return stored, PartitionedRun(b"").add_records(stored)


def pool_snapshot(side):
    return run_rounds(compute_result(side[0], PoolingOptions()), side[1])


def test_read_sums_only_the_new_records_and_those_that_they_tie_with(monkeypatch):
    def count_and_list_steps(table, request, changes):
        counts.add((len(changes.added), len(changes.removed)))
        return list_steps(table, request, changes)

    (stored, run), counts, list_steps = build_large_run(), set(), kept_tables.KeptTable.list_steps
    pool_snapshot(run.take_snapshots(stored[:-3]))
    monkeypatch.setattr(kept_tables.KeptTable, "list_steps", count_and_list_steps)
    pool_snapshot(run.take_snapshots(stored))
    assert counts == {(6, 3)}
    assert run.indexes[0].kept_tables.size_bytes > 0


@pytest.mark.parametrize("missing_score", ["unknown", "random", 0.0])
@pytest.mark.parametrize("repeat_count", [1, 2])
def test_roster_without_lineages_needs_no_old_scores(missing_score, repeat_count, monkeypatch):
    """Each record changes the share of the missing workers in every other record's entries."""

    def count_and_list_steps(table, request, changes):
        counts.append(len(changes.added))
        return list_steps(table, request, changes)

    rng, counts, list_steps = random.Random(0), [], kept_tables.KeptTable.list_steps
    tests, options = [f"t{n}" for n in range(60)], PoolingOptions(missing_score=missing_score)
    entries = [{"trial": str(n), "tests": tests, "repeats": repeat_count} for n in range(300)]
    records = (
        {"worker_id": str(n), "trial": str(n), "lineage": ["root", str(n % 4)]}
        | {"scores": {test: rng.choices([0, 1], k=repeat_count) for test in tests}}
        for n in range(200)
    )
    stored = list(encode_records(records))
    run = PartitionedRun(b"".join(ValidRoster(entries).iterate_placeholders())).add_records(stored)
    for count in 196, 200:
        columns, snapshots = run.take_snapshots(stored[:count])
        run_rounds(compute_result(columns, options), snapshots)
        monkeypatch.setattr(kept_tables.KeptTable, "list_steps", count_and_list_steps)
    assert max(counts) <= 8  # four records and their placeholders


def test_failed_update_leaves_no_partial_sums(monkeypatch):
    def add_and_fail(*arguments):
        add_records(*arguments)
        raise MemoryError

    (stored, run), add_records = build_large_run(), cell_table._add_records
    sides = [run.take_snapshots(stored[:count]) for count in (320, 330)]
    expected = [pool_snapshot(sides[0]), pool_snapshot(build_large_run()[1].take_snapshots(stored))]
    monkeypatch.setattr(cell_table, "_add_records", add_and_fail)
    with pytest.raises(MemoryError):
        pool_snapshot(sides[1])
    monkeypatch.undo()
    assert list(map(pool_snapshot, sides)) == expected


def test_threads_reduce_different_snapshots_of_one_index():
    (stored, run), counts = build_large_run(), range(285, 331, 5)
    expected = [pool_snapshot(build_large_run()[1].take_snapshots(stored[:n])) for n in counts]
    with ThreadPoolExecutor(4) as executor:
        sides = (run.take_snapshots(stored[:count]) for count in [*counts] * 3)
        assert list(executor.map(pool_snapshot, sides)) == expected * 3


def test_metric_that_arrives_after_it_was_asked_for_has_its_scores():
    (stored, run), options = build_large_run(), PoolingOptions(metric="late")
    late = list(encode_records([{"worker_id": "x", "scores": {"t0": {"late": 0.25}}}]))
    sides = [run.take_snapshots(stored)]
    assert "late" not in sides[0][0].metrics.by_name
    sides += [run.add_records(late).take_snapshots(records) for records in (stored + late, stored)]

    results = [run_rounds(compute_result(side[0], options), side[1]) for side in sides[::-1]]

    assert [result.estimate for result in results] == [None, 0.25, None]
