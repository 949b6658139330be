# Ordinary files were refused because of their text, their name or their size

**Found by** an independent tester (a model).

**Symptom.** Exit code 2 for a JSON table with `doc_id` anywhere, for a directory of tau2-bench results with default names, and for a
tau2-bench file with more than about 280 tasks.

**Cause.** The text `"doc_id":` meant lm-evaluation-harness, and `"eval": {` Inspect AI. A name that started with a time meant a log. Keys
were read only from the first MiB.

**Fix.** `importers/json_formats.py` decides by the keys of the first object. It reads past the first MiB if that object is unfinished,
has no format yet, and has a key under which some tool writes long values. In a directory, a name counts only if the content agrees, and a
renamed log beside other logs is read.

**What failed.** At first a samples file needed a key such as `resps`, and one without its responses became a table. An object as its `doc`
now suffices, unless the options name a table's columns.

**Cost.** A table with `doc_id` and an object `doc` needs `--test-column` or `--score-column`. A large table that is one JSON object with a key such as `info` is scanned once more.

**Test.** `tests/importers/test_json_formats.py`.
