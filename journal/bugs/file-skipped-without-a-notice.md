# Files of a directory were left out without a notice

**Found by** two independent testers (models), on the command line.

**How it showed.** The rest passed at 1.0, for a true 0.6 or 0.5. Beside a harness's `results.json`, gzipped results and subdirectories were left out. So was a JSON table with a key `n-shot`, and one named
`results_hard.json` beside logs.

**Cause.** Each was classified by its name, or by a search for a text anywhere in its first MiB.

**Fix.** A results file of lm-evaluation-harness is recognized by its top-level keys, and a file beside logs is skipped only if its content is that or a manifest. A job's directory is searched for other
results, except below its trials. Any other data file gets a notice, and so does a results file without samples.

A third tester (a model) found three cases that the first version missed: a table in a subdirectory, results beside an unrelated `results.json`, and `hard.csv.bz2`. So a trial is recognized by the key `trial_name`, and
other compressions get a notice. That version also refused a job for a damaged `.json.gz` among its artifacts. Now the readable part of such a file decides whether it is a result.

**Cost.** A directory of logs that also has an unrelated JSON file with such a name is now refused, as one with any other data file is.

**Tests.** `test_job_directory_hides_no_other_results` and the next three tests in `tests/importers/test_agent_harnesses.py`, and the last two tests of `tests/importers/test_absent_logs.py`.
