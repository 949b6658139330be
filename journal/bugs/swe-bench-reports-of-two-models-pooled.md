# SWE-bench reports of two models were pooled

**Found by** an independent tester (a model), with files in SWE-bench's layout.

**How it showed.** Reports at 0.95 and 0.30, each named `results.json`, were pooled to 0.625 with no notice.

**Cause.** The model comes from the name `MODEL.RUN_ID.json`, which SWE-bench 5.0.2 writes, and an unknown model matched any. In a name that ends in `.gz`, the run ID was also taken for a part of the model.

**Fix.** A job without a start time has a `job_hash` in its definition, and `is_model_required` if it names no model. Such a job is refused beside another that shares its tests, in files and in a run.

**Cost.** Renamed repetitions need their model's name, `--allow-mixed-models` or `--repeats planned`. Shards, copies and comparisons need nothing. Records of 0.5.0 are not checked.

**Tests.** `test_swe_bench_report_without_a_model_is_not_pooled_with_another` and the next two tests in `tests/importers/test_agent_harnesses.py`.
