"""Records, files and runs that the tests of gates share."""

import random

import forkline
from tests.gates.builders import gate_difference, gate_records

WORKER_COUNT = 20
DIFFICULTIES = {
    f"t{index}": rank / 1000
    for index, rank in enumerate(random.Random(0).sample(range(1000), 1000))
}
BASELINE, WORSE, BETTER = (
    {test: int(difficulty < rate) for test, difficulty in DIFFICULTIES.items()}
    for rate in (0.7, 0.6, 0.8)
)


def build_records(scores, worker_count=WORKER_COUNT):
    items = list(scores.items())
    return [
        {"worker_id": f"w{index}", "scores": dict(items[index::worker_count])}
        for index in range(worker_count)
    ]


def convert_to_mean(record, precision=None):
    scores = list(record["scores"].values())
    mean = sum(scores) / len(scores)
    return {
        "worker_id": record["worker_id"],
        "estimate": mean,
        "precision": precision or len(scores) / (mean * (1 - mean)),
        "sample_count": len(scores),
        "evidence": {"test_case": list(record["scores"])},
    }


def create_run(client, run_id, records, is_sealed=True, **config):
    client.create_run(run_id, **config)
    client.submit_many(run_id, records)
    return client.seal(run_id, allow_incomplete=True) if is_sealed else client.get_result(run_id)


def build_forked_run(fork_sizes, shared_count, private_count, draw_score):
    """`draw_score` takes the size of the fork and the index of the test in its record."""
    return [
        {
            "worker_id": f"w{fork}-{worker}",
            "lineage": ["root", f"f{fork}"],
            "scores": {
                f"t{n}" if n < shared_count else f"t{fork}-{worker}-{n}": draw_score(size, n)
                for n in range(shared_count + private_count)
            },
        }
        for fork, size in enumerate(fork_sizes)
        for worker in range(size)
    ]


def assert_covers_omitted_failures(fork_sizes, shared_count, omitted_count, rate=0.95):
    rng = random.Random(1)
    *others, last = build_forked_run(fork_sizes, shared_count, 20, lambda *_: rng.random() < rate)
    baseline = build_forked_run(fork_sizes, shared_count, 20, lambda *_: rng.random() < 0.8)
    kept = dict(list(last["scores"].items())[: len(last["scores"]) - omitted_count])
    partial = [*others, last | {"scores": kept}]
    filled = [*others, last | {"scores": dict.fromkeys(last["scores"], False) | kept}]
    expected = forkline.pool(filled)

    gated = gate_records(partial, expected_tests=expected.distinct_evidence.count)

    assert gated.interval.lower <= expected.evidence_interval.lower
    expected_lower = forkline.compare(filled, baseline, branch_depth=0).interval.lower
    assert gate_difference(partial, baseline).interval.lower <= expected_lower
