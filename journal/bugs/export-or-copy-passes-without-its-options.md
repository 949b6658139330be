# An export or a copy passed a gate that its run failed

**Found by** an independent tester (a model).

**How it showed.** A run with `missing_score=0` failed 0.8 on 0.589 to 0.653. In Python with `allow_incomplete=True`, its export passed on 0.834 to 0.905.
A stratified run failed at 0.60, and a copy in a run without options passed at 0.88. The copy's export had lost the mark.

**Cause.** The rule was written twice, and missing once. The command raised an error, the library turned the omitted options into gaps, which
`allow_incomplete` waives, and the cluster never read the mark. Each of the three also assembled its own evidence.

**Fix.** `gates/refusals.py`, `check_export_options`, is the only check. The command and the library share `collect_local_evidence`, and both
it and the cluster end in `build_evidence`. An export of a copy keeps the source's options that the copy does not override. The mark also names the
metric of an export's means, so that the command no longer demands `--metric` and then rejects it.

Applying the marks to a stored copy was rejected: its gate would then contradict its sealed result.

**Cost.** A gate on a copy that lacks its source's options is refused until they are passed. The command holds the records of one source in memory,
beside their index.

**Test.** `tests/cli/test_gate_routes.py` takes random designs through runs, exports, tables, copies and the library. `tests/gates/test_refusals.py`.
