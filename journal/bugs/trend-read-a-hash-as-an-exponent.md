# A trend read the end of a hash as an exponent

**Found by** a test whose random run ID ended in `322e`, before the release.

**How it showed.** The steps `abc123e-0`, `abc123e-1` and `abc123e-2` were sorted in reverse, so a fall looked like a rise. Longer hashes were refused. About 4% of hashes end in a digit and `e`.

**Cause.** Steps with exponents, such as `lr1e-4`, are sorted by their value.

**Fix.** A word of seven or more hexadecimal characters with at least two letters has no exponent. With one letter, as in `123456e-2`, it is also a number, and counts as one.

**Test.** `test_last_letter_of_a_hash_starts_no_exponent` in `tests/analysis/test_step_order.py`.

**A regression of that fix.** An independent tester (a model) found that `e1b1000` counted as a hash and `e1b500` did not, so a series of epochs and batches was refused.
Only an `e` after a digit can start an exponent, so only that one is now replaced (`test_epochs_and_batches_of_any_length_have_one_pattern`).
