# Means: a worker's equal attempts counted once

**Found by** an independent tester (a model).

**Symptom.** One-test workers sent a record for each of eight attempts at a rate of 0.2. Every flaky test scored 0.5, and the
interval missed the rate.

**Cause.** A record's ID is a hash of its content, so equal outcomes are one record.

**Fix.** `means/retries.py` extends the interval to each such worker's lowest and highest outcome. The estimate stays biased,
because the counts are lost.

**Cost.** Speculative copies of one-test workers give the same records, and widen the interval too. An observation ID for each
attempt prevents both.

**Test.** `test_interval_covers_any_number_of_equal_attempts`.
