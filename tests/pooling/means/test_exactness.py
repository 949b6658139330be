"""The method's bits do not depend on the machine, and change only with `METHOD_VERSION`."""

import hashlib
import os
import random
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np

import forkline
from forkline.results import METHOD_VERSION
from tests.pooling.means.builders import RecordDict, build_record, list_ids

EXPECTED_DIGESTS = {
    "forkline/6": "16ec7d3d6256b29402e811d72a15d98f2328d1dc7ad3725a4ae6b6a6bc79f0bc"
}


def draw_shared_test_records(seed: int) -> list[RecordDict]:
    """Workers share most tests. Odd seeds have passes with nulls, and others repeated costs."""
    draw, records = random.Random(seed).random, []

    def draw_score() -> float:
        return 1.0 * (draw() < 0.7) if seed % 2 else 1 / (0.02 + draw() * draw())

    shared_scores, repeat_count = [draw_score() for _ in range(27)], 1 if seed % 2 else 1 + seed % 3
    for index in range(6 + 3 * seed):
        scores = shared_scores + [draw_score() for _ in range(3)]
        tests = list_ids("shared", 27) + list_ids(f"w{index}", 3)
        fields = {"worker_id": f"w{index}", "lineage": ["root", str(index % 5)]}
        if seed % 2 and index % 4 == 0:
            nulls = {tests[int(30 * draw())]: None, tests[-1]: None}
            records.append(fields | {"scores": dict(zip(tests, scores, strict=True)) | nulls})
            continue
        effect = 0.0 if seed % 2 else draw() * (seed % 4)
        scores = [score + effect for score in scores] * repeat_count
        evidence = tests if seed % 4 == 0 else {"test_case": tests}
        records.append(forkline.Record.from_scores(scores, evidence, **fields).to_dict())
    return records


def compute_results_digest() -> str:
    """Hash the results of varied runs, built with exactly rounded arithmetic only."""
    draw, digest = random.Random(0).random, hashlib.sha256()
    for run in range(40):
        records = []
        for index in range(1 + int(150 * draw() * draw())):
            count, branch = 5 + int(30 * draw()), int(9 * draw() * draw())
            cases = {f"case{int(draw() * draw() * (run + 1) * 200)}" for _ in range(count)}
            estimate, precision = draw() / (1 + run % 5) + branch * (run % 3) / 9, 50 + 500 * draw()
            if run % 4 == 0:
                estimate = (1 + int((count - 1) * draw())) / count
                precision = count / (estimate * (1 - estimate))
            elif run % 4 == 1:
                estimate = 0.5 + draw() / count
                precision = 1e12 if index == 7 else count / (estimate * estimate * estimate)
            records.append(
                build_record(
                    f"w{index % 70}",
                    estimate,
                    precision,
                    evidence={"test_case": sorted(cases), "observation": [f"own{index}"]},
                    lineage=["root", str(branch)][: 1 + run % 7],
                    sample_count=count,
                )
            )
        result = msgspec.structs.replace(forkline.pool(records), unscored_record_count=0)
        digest.update(msgspec.json.encode(result))
    for index in range(8):  # unequal repeats beside the means of the last run
        scores = {f"t{index}-{n}": [draw() for _ in range(1 + n % 3)] for n in range(20)}
        records.append({"worker_id": f"scored{index}", "scores": scores})
    digest.update(msgspec.json.encode(forkline.pool(records)))
    for run in range(12):
        records = draw_shared_test_records(run)
        options = {"missing_score": ["unknown", "random", 0.0][run // 2 % 3]} if run % 2 else {}
        digest.update(msgspec.json.encode(forkline.pool(records, **options)))
    return digest.hexdigest()


def test_results_equal_those_of_the_method_version() -> None:
    assert compute_results_digest() == EXPECTED_DIGESTS[METHOD_VERSION]


def test_results_do_not_depend_on_simd_instructions() -> None:
    features = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    environment = os.environ | {
        "NPY_DISABLE_CPU_FEATURES": " ".join(features),
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2",
    }
    module = "tests.pooling.means.test_exactness"
    script = f"from {module} import compute_results_digest as compute; print(compute())"

    output = subprocess.check_output(
        [sys.executable, "-c", script], env=environment, cwd=Path(__file__).parents[3], text=True
    )

    assert output.strip() == compute_results_digest()
