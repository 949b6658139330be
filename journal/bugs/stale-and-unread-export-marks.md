# A copy exported its source's options, and the library ignored export marks

**Found by** an independent tester (a model).

**How it showed.** A gate on the export of a copied run demanded the source's `--branch-depth 0`, and then passed where the run did not. `forkline.compare` named a winner from exports of incomplete or clustered runs.

**Cause.** The mark was stored as metadata, and a run without options wrote none over it. Only the CLI read marks.

**Fix.** A default export removes a stored `forkline_options` if its run has none. `forkline.compare` passes the marks to the gate as gaps.

**Cost.** An export searches each page for the mark's name. The library cannot tell an explicit default from an omitted option, so it is inconclusive for both.

**Test.** `tests/cluster/test_export_marks.py`.
