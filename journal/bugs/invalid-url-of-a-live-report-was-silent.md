# An invalid `FORKLINE_URL` was silent under `--display none`

**Found by** an independent tester (a model).

**How it showed.** With `htp://` as the scheme, an evaluation stored nothing and printed nothing.

**Cause.** Creating the client raised in every hook, including the last one, which prints the warning. Inspect AI only logs such errors.

**Fix.** The last hook prints that error on standard error.

**Cost.** None.

**Test.** `test_invalid_url_is_reported_on_standard_error`.
