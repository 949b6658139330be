# Gates ignored late records, and the reweighting of scores

**Found by** an independent tester (a model).

**How it showed.** A run with expected workers sealed at 0.90 and passed 0.8, although its workers' late records take it to 0.57. Against a baseline
of means with 0.63, a scored run with 0.54 counted as 0.76 and won.

**Cause.** Missing workers were assumed to account for all late records. A comparison with means counts a shared test once for each worker.

**Fix.** The gate also pools the run with its late records, and covers the shift to the estimate by test. An export cannot hold the late
records, so it has a mark that gates refuse. Refusing the run itself would have failed every run with one late speculative copy.

**Cost.** One more pooling. With late records, the verdicts of slices and other metrics are inconclusive.

**Test.** The last three in `tests/cli/test_filled_runs.py`.
