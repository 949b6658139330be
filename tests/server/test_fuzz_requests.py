"""Runs the request fuzzer in a process whose kernels are compiled with bounds checks."""

import json
import os
import subprocess
import sys

import pytest

TRIAL_COUNT = 1500


@pytest.mark.starts_first
def test_fast_path_stays_in_bounds_and_agrees_with_the_general_path(tmp_path, pytestconfig):
    output = subprocess.check_output(
        [sys.executable, "-m", "tests.server.fuzz_requests", str(TRIAL_COUNT)],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"NUMBA_BOUNDSCHECK": "1", "NUMBA_CACHE_DIR": str(tmp_path)},
    )
    counts = json.loads(output)
    assert TRIAL_COUNT / 10 < counts["acknowledged"] < TRIAL_COUNT
    assert counts["converted"] > counts["acknowledged"]
