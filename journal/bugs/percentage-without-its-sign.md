# A percentage without its sign counted a hundredfold

**Found by** an independent tester (a model).

**How it showed.** A column with `48%`, `52` and `50%` gave the scores 0.48, 52 and 0.5, without a message.

**Cause.** Each cell was parsed by itself.

**Fix.** A metric whose percentages are all within 100% is refused if it also has a plain number above 1 and up to 100. A plain number up to 1 stays a fraction.

**Test.** `test_percentage_without_its_sign_is_refused` in `tests/importers/test_score_table.py`.
