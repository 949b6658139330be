# The page printed wrong bounds for wide intervals

**Found by** an independent tester (a model).

**How it showed.** +3 to +21118 read [-96, 21118].

**Cause.** A bound was rounded to units, and then moved outward by 10 or 100.

**Fix.** The step is that of the last printed digit.

**Cost.** None.

**Test.** `test_wide_interval_has_the_bounds_of_the_command_line` in `tests/server/test_page.py`.
