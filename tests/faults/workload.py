"""Run configurations and records for the load driver."""

import hashlib
import json
import random
from typing import Any

TEST_CASES = [hashlib.sha256(b"%d" % index).hexdigest() for index in range(400)]
BASE_MODEL = hashlib.sha256(b"model").hexdigest()
FULL_SIZE_FRACTION = 0.05  # of the records have 200 IDs
REEXECUTION_FRACTION = 0.05
SCORED_RUN_FRACTION = 0.5
NULL_SCORE_FRACTION = 0.05


def generate_config(rng: random.Random) -> dict[str, Any]:
    config = {
        "confidence": rng.choice([0.9, 0.95, 0.99]),
        "fixed_kinds": rng.choice([[], ["base_model"]]),
        "partition_count": rng.choice([None, 2, 3, 7]),
    }
    if rng.random() < 0.3:
        config |= {"expected_workers": rng.randint(20, 300), "auto_seal": rng.random() < 0.5}
    if rng.random() < SCORED_RUN_FRACTION:
        config |= {"require_scores": True, "cluster_by": rng.choice([None, "repo"])}
    return config


def generate_record(rng: random.Random, previous_lines: list[str], has_scores: bool = False) -> str:
    """Return a new record as JSON. A few re-execute the worker of one of `previous_lines`."""
    worker_id = f"worker-{rng.getrandbits(48):x}"
    if previous_lines and rng.random() < REEXECUTION_FRACTION:
        worker_id = json.loads(rng.choice(previous_lines))["worker_id"]
    branch = rng.randrange(8)
    test_case_count = 198 if rng.random() < FULL_SIZE_FRACTION else 6
    record = {
        "worker_id": worker_id,
        "estimate": rng.gauss(0.7 + branch / 200, 0.03),
        "precision": rng.uniform(500, 1500),
        "sample_count": test_case_count,
        "evidence": {
            "test_case": rng.sample(TEST_CASES[20 * branch :], test_case_count),
            "observation": [rng.randbytes(32).hex()],
            "base_model": [BASE_MODEL],
        },
        "lineage": ["snapshot", f"fork-{branch}", f"fork-{rng.randrange(3)}"],
    }
    if has_scores:
        record |= generate_scores(rng, record["evidence"]["test_case"])
    return json.dumps(record)


def generate_scores(rng: random.Random, test_cases: list[str]) -> dict[str, Any]:
    """Return `scores` and `tags`. Each test has the same attempt count, and nulls come last."""
    attempt_count = rng.choice([1, 1, 2])
    scores = {}
    for index, test_case in enumerate(test_cases):
        attempts: list[float | None] = [float(rng.random() < 0.7) for _ in range(attempt_count)]
        if index and rng.random() < NULL_SCORE_FRACTION:
            null_count = rng.randint(1, attempt_count)
            attempts[-null_count:] = [None] * null_count
        scores[test_case] = attempts if attempt_count > 1 else attempts[0]
    return {"scores": scores, "tags": {name: {"repo": name[0]} for name in test_cases}}


def generate_submission(rng: random.Random, sent_lines: list[str], has_scores: bool) -> str:
    """Return a body of new records and copies of `sent_lines`, and add the new ones to those."""
    lines = []
    for _ in range(rng.choice([1, 1, 1, 3, 10])):
        if sent_lines and rng.random() < 0.15:
            lines.append(rng.choice(sent_lines))
        else:
            lines.append(generate_record(rng, sent_lines, has_scores))
            sent_lines.append(lines[-1])
    return "\n".join(lines)
