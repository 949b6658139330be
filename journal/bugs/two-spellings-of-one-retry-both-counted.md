# Two rows of one retry both counted if their cells were spelled differently

**Found by** a review of the journal by an independent tester (a model).

**Symptom.** Rows with the retries `1` and `01` were averaged, where two rows with `1` are refused. The error for invalid UTF-8 in JSON
named line 1 and a wrong offset.

**Cause.** The check for equal attempts compared the cells' text, and everything after it their numbers. The error was raised before any line
was counted.

**Fix.** The check compares the parsed retries, and the error names the line of the invalid byte.

**Cost.** A table with an empty retry and a `0` for one attempt is refused too.

**Test.** `test_two_rows_of_one_retry_are_refused_in_any_spelling` in `tests/importers/tables/test_row_attempts.py`, and
`test_error_for_invalid_utf8_names_its_line` in `test_json_tables.py`.
