# Reporting from a running Inspect AI task

**Problem.** A run could only be filled from finished logs. Streamed samples must give the result of those logs, also after an outage, a kill or a retry,
and a record can never be taken back.

| Question | Options | Choice |
|---|---|---|
| Test IDs | By content, as for logs; by name | By name. The hooks give only the IDs of the planned samples, and a numbered sample's content ID depends on whether any other sample has equal content. Each record carries a hash of the content, so gates find shards that reuse numbers |
| The plan | The run's roster; nulls with the highest retry | Nulls. A roster is fixed at the creation, when only one task of one process is known. The cost: a seal does not wait for them |
| A sample and its log | Equal retries, which tie; a higher retry for the sample | Higher. A killed process streams samples that its log has not flushed, and `eval-retry` runs them again, so by start time the run would differ from the logs. Only the log has edited scores and custom conversions |
| An unfinished task | Gate on its nulls; refuse | Refuse, as for a partial log. Streamed samples have no tags from their metadata, because one sample cannot show which fields are categories, so a slice would silently omit them |

**A wrong guess.** The first plan used bare nulls. They name the metric `score`, which made the run's metric ambiguous, and with a quarter of the epochs in error took the headline.
The nulls now name the declared metrics.
