# Verdicts ignored what the records' metadata says

**Found by** independent testers (models).

**How it showed.** The API, the page and the library named a winner for a run of two imported models. The command line missed imports behind
1,000 other records. A run that was filled from an incomplete export through HTTP passed gates. An export counted a rerun as an expected worker,
while a run refused a trial with one test fewer as a rerun. A key that 0.3.0 imported as `score` matched any metric.

**Cause.** Only the command line read metadata, and only some of it. The search for reruns ignored trials and lineages.

**Fix.** `RecordSurvey` reads every record for every gate and verdict, at the root of the reduce for a cluster. An export says how many workers its
run had to spare. An import stores hashes of its trials. The key of an old import is the metric whose values equal `score`; among equal ones, it
is at least none of the others.

**Cost.** For 40,000 workers, `check` takes 2.5 s, where it took under 1 s, and a cluster's first comparison 1.8 s. Both grow with the run.

**Rejected.** A label that the node sets on submission needs a metadata write on the path of records, which must work without etcd.

**Test.** `tests/cli/sources/test_source_reader.py`.
