# A percentage without its sign counted a hundredfold

**Found by** an independent tester (a model).

**How it showed.** A column with `48%`, `52` and `50%` gave the scores 0.48, 52 and 0.5, without a message.

**Cause.** Each cell was parsed by itself.

**Fix.** A metric whose percentages are all within 100% is refused if it also has a plain number above 1 and up to 100. A plain number up to 1 stays a fraction.

**Across files.** Another tester found that a table of `48%` and one of `52` still pooled to 26, and that the second won their comparison by 52.
The definition in a record's metadata now has the scale of its table's selected metric, so the checks across files, sides and submissions refuse the pair.
Tables of plain `0.48` and `52` declare no scale that conflicts, and are still accepted.

**Tests.** `test_percentage_without_its_sign_is_refused` in `tests/importers/tables/test_score_table.py`, and `tests/importers/tables/test_score_table.py`.
