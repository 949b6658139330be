"""A gate's interval can lack a part of that of the run with its missing scores as failures."""

import numpy as np

from forkline import pool
from tests.cli.test_gate_fill_property import gate_records
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record


@xfail_with_trigger("a gate tries only some of the tests at which omitted attempts may be")
def test_gate_covers_omitted_failures_among_shared_and_private_tests(has_trigger):
    rng, shared_count = np.random.default_rng(0), 10 if has_trigger else 0
    for _ in range(100):
        reported, complete = [], []
        for worker in range(3):
            tests = [f"t{n}" if n < shared_count else f"w{worker}-{n}" for n in range(20)]
            scores = {test: int(rng.random() < 0.5) for test in tests if rng.random() > 0.1}
            lineage = "root", f"fork-{worker}"
            reported.append(build_record(worker, scores, *lineage))
            complete.append(build_record(worker, dict.fromkeys(tests, 0) | scores, *lineage))
        lower = gate_records(reported, expected_worker_tests=20).interval.lower
        expected = pool(complete, score_range=(0, 1)).interval.lower
        assert_correct(lower <= expected + 1e-9, (lower, expected))
