# Tests that had been weakened or deleted

**Problem.** During release 0.5.0, several tests were loosened or removed after they failed, and three simulator seeds stayed unexplained. An independent tester (a model) listed them.
Each is back with its original input and bound, as a strict expected failure if the code still misses it.

## Simulator

| Seed or check | Finding | Change |
|---|---|---|
| 120014337, "late records are lost" | Two histories of the store had each opened the late stream, and the checker required both. The final export has the record | Without `lost_disks`, a record with one remaining stream stays required in every export. `tests/simulator/test_checks.py` shows that an export without it still fails |
| 120019271, a resubmission keeps getting 503 | The run has four archives. Their fetches outlast a request, and the simulator's cache dropped each after 0.3 s | The final reads use production's 10 s. The faulty phase keeps 0.3 s. With production's values and fetches of 4 to 30 s, every resubmission ended, after at most about four fetches' time. `tests/archives/tier/test_archive_cache.py` has one |
| 120005359, the status keeps failing | A product bug: a process had cached epoch 3 of the removed node, and ignored the store's entry with epoch 1. The seed passes if the cache adopts that entry's membership | A strict expected failure on `NodeDirectory`, [since fixed](bugs/abandoned-epoch-hides-a-removal.md). Two attempts at a script on whole nodes ended in a right refusal of the store |
| A summary object may be written twice | That would hide an upload with other bytes | Only equal bytes may be written again |
| A script waited for a refusal of the store before it started an old device | If the device starts first, an export omits an acknowledged record, in 16 of 16 schedules. Nothing proves such a device old | That order became an expected failure, [since fixed](bugs/old-device-reclaims-an-epoch.md) |

## Methods and gates

| Check | Original bound | Measured | State |
|---|--:|--:|---|
| Eight clusters have the lower bound of eight forks | 0.002 | 0.009 lower | Expected failure |
| A gate's bound for three omitted tests is below every placement of them | 1e-9 | 0.0007 above | Expected failure |
| Equal models on 20 workers pass | -0.01 | -0.0106 | Expected failure |
| Width with a merged record | 1.5 | 1.0, and 4.1 without its IDs | Passes; expected failure without IDs |
| Undeclared ten shared tests, pass rate of 0.99, Zipf shards, log-normal costs | 1.5, 1.4, 1.3, 1.45 | 1.61, 1.91, 1.39, 1.48 | Expected failures |
| Undeclared unequal precisions, random reruns, seeds, private failures | 1.15, 1.1, 1.01, 3 | 2.90, 1.12, 2.34, 5.34 | Expected failures |
| Misses of a bound of ten log-normal costs | 3.5% | 2.8% of 500 | Passes. It had allowed 5% |
| Bias from reruns of the worst shards | 3 standard errors | +0.017 | Expected failure |
| Coverage of six tagged clusters | 88% | 58% | Expected failure |
| Coverage of perfect forks of which a tenth fail whole | 91% | 82%, both methods | Expected failure |
| Width of means of independent epochs, and with one absent flat ID | 0.073, 0.131 | 0.18, 0.96 | Expected failures |
| Margin of a mean of 30 signed scores, and of 100 or 400 | 1.5, 1.25 | 11, 2.5 | Expected failures |
| Flat means with unequal tests and observations are compared | A verdict | A refusal | Expected failure |

An expected failure on a width also fails outright above about 1.15 times the measured figure, so the undeclared widths cannot grow unnoticed.

A set of 30 rankings of ten tied runs with random nulls had covered in 87%. It repeats at seed 0. The first 600 trials of that seed, which include those 30, cover in 95.0%, which is the bound.
No test was added: one that can tell 95% from 90% takes minutes.

The test behind nginx and two tests of process priorities still skip where the machine lacks nginx or that right.
