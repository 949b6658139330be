"""The count of a roster's missing cells, against a definition with sets."""

import random
from collections import Counter

import pytest

from forkline import Record, pool
from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.pool import LocalReduction
from forkline.pooling.surveys.roster_status import RosterTracker
from forkline.records.formats.batch import pack_coded_batch, pack_raw_batch
from forkline.records.formats.roster_format import RosterWorkers
from forkline.records.placeholders import ValidRoster

WORKERS, TRIALS, TESTS = ["w0", "w1", "w2"], ["t0", "t1"], [f"test-{i}" for i in range(12)]
TEST_COUNTS = [1, 5, len(TESTS)]
REPEATS = dict(zip([*WORKERS, *TRIALS], [1, 3, 2, 1, 2], strict=True))


def generate_entry(rng):
    trial = rng.choice([None, None, *TRIALS])
    worker_id = rng.choice([None, *WORKERS] if trial else WORKERS)
    tests = rng.sample(TESTS, rng.choice(TEST_COUNTS))
    repeats = REPEATS[trial or worker_id]
    return {"worker_id": worker_id, "trial": trial, "tests": tests, "repeats": repeats}


def omit_repeated_workers(entries):
    """Keep one entry without a trial for each worker, because those must share no test."""
    return list(
        {i if e.get("trial") else e["worker_id"]: e for i, e in enumerate(entries)}.values()
    )


def generate_record(rng):
    """Return a record, and how many repeats of each test it reports."""
    fields = {"worker_id": rng.choice(WORKERS), "trial": rng.choice([None, *TRIALS])}
    tests = rng.sample(TESTS, rng.choice(TEST_COUNTS))
    if rng.random() < 0.1:
        evidence = rng.choice([tests, {"test_case": tests, "prompt": TESTS}])
        fields |= {"estimate": 0, "precision": 1, "sample_count": 1, "evidence": evidence}
        return Record.from_dict(fields), dict.fromkeys(tests, max(REPEATS.values()))
    lengths = rng.choice([[1], [2], [1, 2, 3]])
    scores = {
        test: {
            metric: rng.choices([0, 0.5, None], k=rng.choice(lengths))
            for metric in rng.choice(["a", "ab"])
        }
        for test in tests
    }
    fields |= {"scores": scores, "evidence": {"prompt": TESTS[:3]}, "retry": rng.randrange(2)}
    return Record.from_dict(fields), {t: max(map(len, scores[t].values())) for t in tests}


def count_missing_cells(entries, reports):
    missing_counts = Counter()
    planned = {(e["trial"] or e["worker_id"], test) for e in entries for test in e["tests"]}
    for owner, test in planned:
        cells = {
            (record.trial, repeat)
            for record, counts in reports
            if owner in (record.trial, record.worker_id)
            for repeat in range(counts.get(test, 0))
        }
        missing_counts[owner] += max(0, REPEATS[owner] - len(cells))
    return +missing_counts


@pytest.mark.parametrize("pack", [pack_raw_batch, pack_coded_batch])
def test_missing_cells_of_any_subset_follow_the_definition(pack):
    rng = random.Random(0)
    for _ in range(200):
        entries = omit_repeated_workers(generate_entry(rng) for _ in range(rng.randrange(1, 6)))
        reports = [generate_record(rng) for _ in range(rng.randrange(1, 10))]
        roster, index = ValidRoster(entries), RunIndex(0, 0, rng.choice([1, 3]), True)
        rows = [index.add_batches(pack([record.to_stored()]))[0] for record, _ in reports]
        placeholder_rows = index.add_batches(pack(list(roster.iterate_placeholders())))
        assert roster.cell_count == count_missing_cells(entries, []).total()
        for count in 0, len(reports) // 2, len(reports):
            order = index.sort_records([*rows[:count], *placeholder_rows])
            missing = index.table.find_missing_cells(order.rows)
            expected = count_missing_cells(entries, reports[:count])
            assert missing.by_worker_id | missing.by_trial == expected


@pytest.mark.parametrize("pack", [pack_raw_batch, pack_coded_batch])
@pytest.mark.parametrize("score", [1, None, [0.5, None], {"a": 1, "b": [1, 0]}])
def test_test_that_only_the_evidence_of_a_scored_record_names_stays_missing(pack, score):
    roster, index = ValidRoster([{"trial": "t0", "tests": TESTS}]), RunIndex(0, 0, 1, True)
    rows = list(index.add_batches(pack(list(roster.iterate_placeholders()))))
    for start in range(0, len(TESTS), 3):
        scores = dict.fromkeys(TESTS[start : start + 3], score)
        fields = {"worker_id": f"w{start}", "trial": "t0", "evidence": {"test_case": TESTS}}
        record = Record.from_dict(fields | {"scores": scores})
        rows.extend(index.add_batches(pack([record.to_stored()])))
        missing = index.table.find_missing_cells(index.sort_records(rows).rows)
        assert missing.by_trial.get("t0", 0) == len(TESTS) - start - 3


@pytest.mark.parametrize("test_counts", [TEST_COUNTS, [1, 1, 1, 1, 2]])
def test_tracker_follows_any_sequence_of_subsets_of_a_growing_index(monkeypatch, test_counts):
    monkeypatch.setitem(globals(), "TEST_COUNTS", test_counts)
    monkeypatch.setitem(globals(), "TESTS", TESTS[: max(3, *test_counts)])
    rng = random.Random(2)
    for _ in range(100):
        entries = omit_repeated_workers(generate_entry(rng) for _ in range(rng.randrange(1, 6)))
        roster, index = ValidRoster(entries), RunIndex(0, has_placeholders=True)
        placeholder_rows = index.add_records(b"".join(roster.iterate_placeholders()))
        tracker = RosterTracker(RosterWorkers(roster.worker_ids, roster.planned_worker_ids))
        reports_by_row = {}
        for record, counts in (generate_record(rng) for _ in range(8)):
            reports_by_row[index.add_records(record.to_stored())[0]] = record, counts
            subset = {row: item for row, item in reports_by_row.items() if rng.random() < 0.7}
            order = index.sort_records([*subset, *placeholder_rows])
            work = tracker.match_rows(index.table, order.rows)
            assert work.missing_cell_count == count_missing_cells(entries, subset.values()).total()
            reported_ids = {record.worker_id for record, _ in subset.values()}
            missing_ids = work.find_missing_workers("run", None).missing_worker_ids
            assert missing_ids == sorted(set(roster.worker_ids) - reported_ids)
            unplanned_workers = index.table.list_unplanned_workers(order.rows)
            assert len(work.list_unplanned_numbers()) == len(unplanned_workers)


def test_method_lacks_as_many_scores_as_the_roster_lacks_cells():
    rng = random.Random(1)
    for _ in range(100):
        # One kind of owner, because a score can otherwise be a cell of a worker and of a trial.
        field, names = rng.choice([("worker_id", WORKERS), ("trial", TRIALS)])
        roster = [
            {field: name, "tests": rng.sample(TESTS, 5), "repeats": REPEATS[name]}
            for name in rng.choices(names, k=4)
        ]
        records = [
            Record(
                rng.choice(WORKERS),
                scores={test: rng.choices([0, 1], k=length) for test in rng.sample(TESTS, 6)},
                trial=rng.choice([None, *TRIALS]),
                retry=10**9 + rng.randrange(2),  # A start time implies no lost execution.
            )
            for length in rng.choices([1, 1, 2], k=rng.randrange(1, 8))
        ]
        result = pool(records, roster=omit_repeated_workers(roster), repeats="planned")
        missing_count = result.missing_scores.count if result.missing_scores else 0
        assert missing_count == result.missing_cell_count, (roster, records)


def test_columns_separate_the_records_from_the_placeholders():
    records = [Record("w", scores={"a": 1}, trial="t", retry=2), Record("v", scores={"a": 0})]
    roster = ValidRoster([{"trial": "t", "tests": ["a", "b"]}])
    columns = LocalReduction(map(Record.to_stored, records), roster=roster).columns
    assert sorted(zip(columns.trial_indexes, columns.retries, strict=True)) == [(-1, 0), (0, 2)]
    assert not columns.is_placeholder.any()
    all_columns = columns.with_placeholders
    assert all_columns.trial_indexes[all_columns.is_placeholder].tolist() == [0]
