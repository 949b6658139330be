# A trend misordered its steps

**Found by** an independent tester (a model).

**How it showed.** `step-1e4` came before `step-2e3`, and `1.11` before `1.8`, so a fall was a rise. `1k` and `1000`
were two steps.

**Cause.** An exponent was read only in a value without text. Only a fraction that ends in 0 counted as a possible
version. Equal steps were found by their text.

**Fix.** `step_order.py` parses exponents and UTC offsets into exact decimals, and compares parsed steps. It refuses
values whose decimal and version orders differ. A sign, or a fraction with a leading zero, a unit or an exponent shows
that the values are decimals.

**Cost.** `0.25` beside `0.5` is refused, because nothing distinguishes it from `0.11` beside `0.9`. The error names
the spellings that have one order.

**Test.** `tests/analysis/test_step_order.py`.
