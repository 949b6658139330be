# Incidental labels split a trend

**Found by** an independent tester (a model).

**How it showed.** `release=9` on one night, a rotating `runner` or a `model_commit` divided the runs of one model and benchmark into several plots.

**Cause.** An absent label counted as a returning value, and any name that contains `model` as a subject.

**Fix.** Absence is no returning value. Names that end with a word of provenance separate nothing, and `eval` is a subject.

**Cost.** The words are a fixed list. Another rotating label still splits a trend, because its values look like those of alternating benchmarks.

**Test.** `test_incidental_labels_do_not_split_a_trend` in `tests/server/test_page.py`.

**A regression.** An independent tester (a model) noticed that the list of provenance labels merged `job=mmlu` with `job=gsm8k`, and different
values of `dataset_sha`. Both separate trends again: `test_label_that_can_name_a_benchmark_splits_a_trend`.
