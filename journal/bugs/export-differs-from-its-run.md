# An export passed where its run did not, or could not be read

**Found by** an independent tester (a model).

**How it showed.** With four shared prompts, a run had 0.44 to 0.89 and its table 0.68 to 0.71. Tables with a tag named `agent` or with conflicting tags were refused. The HTTP export of a complete run and `plan` lost `cluster_by`. A `.jsonl.gz` was not compressed.

**Cause.** A table had no evidence, its reader guessed the roles of tags, and only some paths wrote or read the marks.

**Fix.** Unscored tests have rows, and `forkline_details` holds other evidence and declares tags. Every default export has all options, and `FileSet` reads the marks. The property test also showed that `--where` dropped the rows from which the method finds retries, so an export keeps them.

**Cost.** The node rewrites each exported line of a run with options, unless `raw=true`. A program that compares such lines with those it sent needs that parameter. `Record` equality ignores the marks.

**Test.** `test_gate_on_an_export_has_the_interval_of_its_run` in `tests/cli/commands/test_gate_exports.py`.
