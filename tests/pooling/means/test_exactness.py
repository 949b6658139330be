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
from tests.pooling.means.builders import build_record

EXPECTED_DIGESTS = {
    "forkline/6": "769ab14eb4fee0aa12549deb9f1fa34d11c59851cbc1735777688f0443cebd06"
}


def compute_results_digest() -> str:
    """Hash the results of 40 varied runs, built with exactly rounded arithmetic only."""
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
