# A simulated run stays unavailable

**Found by** the simulator.

**How it showed.** At 1254d51, seed 48001136 of the 20,000 from 48,000,000 ends with "no progress: a request for run0 ends with
unavailable". No seed broke a safety check.

Of 500 seeds for each of 44 faults, 49015410 with `--fault fill_disk` and 49024282 with `--fault remove_segment` end with "no progress: n0 reports" its status.

**Cause.** Unknown.

**Fix.** None has been tried.

**Cost.** None.

**Test.** The expected failure in `tests/known_issues/test_stalled_simulation.py`. If a change shifts that seed, reproduce it at 1254d51.
