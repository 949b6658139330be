# An unquoted comma shifted the score without an error

**Found by** an independent tester (a model).

**Symptom.** Under the header `id,answer,correct,error`, the row `q0,1,000,1,` had the score 0. A table of 100 passes with 20 such answers
pooled to 0.80.

**Cause.** Empty cells past the header counted as padding. If the last column is empty, that is all that a shifted row has there.

**Fix.** A row that is longer than the header is an error if a shorter row leaves the last column empty.

**Cost.** A table whose rows are padded unevenly is refused if its last column has an empty cell.

**Limit.** If every row with an empty last column is shifted equally, the table cannot be told from a padded one.

**Test.** `tests/importers/tables/test_score_table.py`.
