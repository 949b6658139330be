"""Runs whose workers overlap in their tests."""

import random


def draw_scores(rng, prefix, test_count, pass_rate):
    return {f"{prefix}-{n}": int(rng.random() < pass_rate) for n in range(test_count)}


def draw_tiered_run(pass_rate, worker_count=20, shared_count=45, private_count=5, seed_count=0):
    """Return workers with shared and private tests. Each declares one of `seed_count` trials."""
    rng = random.Random(pass_rate)
    return [
        {
            "worker_id": f"w{worker}",
            "scores": draw_scores(rng, "shared", shared_count, pass_rate)
            | draw_scores(rng, f"private-{worker}", private_count, pass_rate),
        }
        | ({"trial": f"seed-{worker % seed_count}"} if seed_count else {})
        for worker in range(worker_count)
    ]


def draw_replicated_shards(pass_rate, replica_count=2):
    """Return `replica_count` workers without a trial for each of 16 shards of 20 tests."""
    rng = random.Random(pass_rate)
    return [
        {"worker_id": f"w{shard}-{replica}", "scores": draw_scores(rng, f"t{shard}", 20, pass_rate)}
        for shard in range(16)
        for replica in range(replica_count)
    ]


def omit_failures(records):
    """Return `records` without half of the failures of each but the first."""
    rng = random.Random(0)
    return records[:1] + [
        record | {"scores": {t: x for t, x in record["scores"].items() if x or rng.random() < 0.5}}
        for record in records[1:]
    ]


def build_flat_means(seed, reexecuted_count, repeat_count, has_trials):
    """Return 20 workers with 50 tests and 3 observations. A re-execution has new observations."""
    rng, sample_count = random.Random(seed), 50 * repeat_count
    return [
        {
            "worker_id": f"w{worker}",
            "estimate": rng.gauss(10, sample_count**-0.5),
            "precision": sample_count,
            "sample_count": sample_count,
            "evidence": [
                *(f"shared-{n}" for n in range(45)),
                *(f"private-{worker}-{n}" for n in range(5)),
                *(f"observation-{rng.getrandbits(60)}" for _ in range(3)),
            ],
        }
        | ({"trial": f"seed-{worker}"} if has_trials else {})
        for worker in [*range(20), *range(reexecuted_count)]
    ]


def draw_sampled_run(seed, pass_rate, worker_count=64, seed_count=0, pool_size=100, min_count=20):
    """Return workers with 80 shared tests and up to 20 others, which are private without a pool."""
    rng, records = random.Random(seed), []
    for worker in range(worker_count):
        drawn = rng.sample(range(pool_size or 20), rng.randint(min_count, 20))
        tests = [
            *(f"shared-{n}" for n in range(80)),
            *(f"t{n}-{0 if pool_size else worker}" for n in drawn),
        ]
        scores = {test: int(rng.random() < pass_rate) for test in tests}
        trial = {"trial": f"seed-{worker % seed_count}"} if seed_count else {}
        records.append({"worker_id": f"w{worker}", "scores": scores} | trial)
    return records
