# Means: a declared copy changed the interval, and a declared retry of a flat list counted

**Found by** an independent tester (a model).

**Symptom.** A copy of a declared mean under another worker ID changed 0.240 to 0.878 into 0.321 to 0.792. In a run of flat lists with an observation for each test,
declared retries after low scores moved the estimate from +0.009 to +0.045.

**Cause.** The copy was averaged with its cell, but still counted where the hypotheses rank branches by their records. A partial retry was superseded only under its
own worker ID. A cell of flat lists was the whole list, which an execution's own observations make unique.

**Fix.** Records of a cell that differ only in their worker IDs are reduced to one before the fit. The ties of a superseded retry are superseded too. Flat lists that differ only in
private IDs beyond their samples are one cell, if they have one worker ID or share an ID that no other cell has.

**Rejected.** Taking all such lists for one cell. Workers that share more setup IDs than they have samples would then be retries of each other, and with start times as `retry`
all but one would be dropped. For the same reason, a start time supersedes a flat list only if its shared IDs are exactly as many as its samples.

**Cost.** Up to three rounds in runs of flat lists with unequal `retry`. A retry whose list has fewer shared IDs than samples is still treated as undeclared.

**Test.** `tests/pooling/means/test_counted_records.py`.
