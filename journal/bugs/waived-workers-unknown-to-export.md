# With `--allow-incomplete`, an export decided otherwise than its run

**Found by** a developer (a model), with the differential test of the gate's routes.

**How it showed.** A run had 19 of 20 workers, each with one repository. Its gate also covered new repositories, and was inconclusive. Its export passed. In a comparison,
the export was wider instead: the lost worker's tests counted as missing, which only `--allow-different-tests` waives.

**Cause.** A gate uses the number of missing workers even if it waives them. An export had that number only as the text of its mark.

**Fix.** Under `allow_incomplete`, `build_evidence` gives a result the worker counts of its one mark, if it has that run's workers.

**Cost.** None. A complete export still does not say that its run expected workers. Where workers have one test each, its gate can therefore count more absent attempts, and be wider.

**Test.** `test_waived_workers_of_an_export_count_as_those_of_its_run`.
