"""Reads of one record set share the method's cache, which changes no bit of a document."""

import random
from dataclasses import replace

import msgspec
import pytest

from forkline.errors import InvalidRequestError
from forkline.pooling import methods
from forkline.pooling.answers.pair_snapshot import PairSnapshot
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.pooling.queries import evidence_queries as queries
from forkline.records.placeholders import ValidRoster
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import draw_run

OPTION_VALUES = [
    {"metric": "cost"},
    {"where": {"half": "2"}},
    {"where": {"repo": "0"}},
    {"cluster_by": "repo"},
    {"confidence": 0.8},
    {"branch_depth": 3},
    {"missing_score": "random"},
    {"missing_score": 0},
    {"repeats": "planned"},
    {"score_range": (0, 3)},
    {"changed_test_limit": 1},
]


def draw_inputs(rng):
    """Return stored records with nulls and perhaps declarations, and perhaps their roster."""
    records, is_declared = draw_run(rng)[:8], rng.random() < 0.5
    for record in records:
        record["scores"] |= {test: None for test in [*record["scores"]][1:] if rng.random() < 0.1}
        record |= {"trial": str(rng.randrange(4)), "retry": rng.randrange(2)} if is_declared else {}
    tests = {record["worker_id"]: [*record["scores"], "t1"] for record in records}
    roster = [{"worker_id": name, "tests": sorted({*ids})} for name, ids in tests.items()]
    return list(encode_records(records)), ValidRoster(roster) if rng.random() < 0.4 else None


def read_document(kind, sides, options, needs_layout):
    """Yield the query count of each round, and finally the encoded document."""
    a, b = (replace(side.columns, needs_worker_layout=needs_layout) for side in sides)
    snapshot = sides[0].snapshots[0]
    if kind == "comparison":
        rounds = methods.compute_comparison(a, b, None, options)
        snapshot = PairSnapshot(snapshot, sides[1].snapshots[0])
    else:
        rounds = getattr(methods, f"compute_{kind}")(a, options)
    answers = None
    try:
        while True:
            batch = rounds.send(answers)
            answers = [queries.merge_answers(x, [snapshot.answer_query(x)]) for x in batch]
            yield len(batch)
    except StopIteration as stop:
        yield msgspec.json.encode(stop.value)
    except InvalidRequestError as error:
        yield str(error).encode()


@pytest.mark.parametrize("seed", range(8))
def test_interleaved_and_abandoned_reads_give_the_bits_of_separate_ones(seed, monkeypatch):
    def reduce_inputs():
        return [LocalReduction(stored, roster=roster) for stored, roster in inputs]

    monkeypatch.setattr(queries, "_MAX_CACHED_WEIGHT", [1024, 1024, 360, 5][seed % 4])
    rng, running = random.Random(seed), []
    inputs = [draw_inputs(rng) for _ in range(3)]
    shared, values = reduce_inputs(), [{}, *rng.sample(OPTION_VALUES, 4)]
    for kind in 3 * ["result", "explanation", "result", "comparison"]:
        arguments = PoolingOptions(**rng.choice(values) | rng.choice(values)), rng.random() < 0.8
        indexes = rng.sample(range(3), 2)
        own, other = ([runs[index] for index in indexes] for runs in (shared, reduce_inputs()))
        *_, expected = read_document(kind, other, *arguments)
        running.append((read_document(kind, own, *arguments), expected))
    while running:
        reader, expected = item = rng.choice(running[:2])
        if isinstance(step := next(reader), bytes):
            assert step == expected
        if isinstance(step, bytes) or rng.random() < 0.001:
            running.remove(item)


def test_later_reads_of_a_record_set_repeat_no_design_or_fit():
    def count_queries(kind, **options):
        *counts, _ = read_document(kind, sides, PoolingOptions(**options), False)
        return sum(counts)

    stored = [list(encode_records(draw_run(random.Random(seed)))) for seed in (0, 2)]
    sides = list(map(LocalReduction, stored))
    result_count, later_count = count_queries("result"), count_queries("comparison")
    assert count_queries("result") == 0
    assert count_queries("result", metric="cost") < result_count / 2
    sides = list(map(LocalReduction, stored))
    assert later_count < count_queries("comparison")
