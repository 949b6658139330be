"""Runs the fuzzer in a process whose kernels are compiled with bounds checks.

They are also compiled for the oldest CPU of the architecture, which no other test covers.
"""

import json
import os
import subprocess
import sys

import pytest

TRIAL_COUNT = 5_000


@pytest.mark.starts_first
def test_decoders_stay_in_bounds_and_agree_with_the_reference(pytestconfig):
    # Compiling is most of the time. Only this test writes there, and the cache is keyed by source.
    cache_path = pytestconfig.cache.mkdir("bounds-checked-record-kernels")
    output = subprocess.check_output(
        [sys.executable, "-m", "tests.records.fuzz", str(TRIAL_COUNT)],
        cwd=pytestconfig.rootpath,
        env=os.environ
        | {
            "NUMBA_BOUNDSCHECK": "1",
            "NUMBA_CACHE_DIR": str(cache_path),
            "NUMBA_CPU_NAME": "generic",
        },
    )
    accepted_counts = json.loads(output)
    assert len(accepted_counts) == 8
    assert all(0 < count < TRIAL_COUNT for count in accepted_counts.values())
