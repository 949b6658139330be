# A tag's name could reverse a warning on the page

**Found by** an independent tester (a model).

**How it showed.** With U+202E in the name of a tag that may mark clusters, the rest of the warning was drawn from right to left.

**Cause.** The page isolated identifiers and labels, but not the names within a sentence.

**Fix.** Every text node shows bidirectional embeddings, overrides and isolates as escapes, as the command line does.

**Cost.** None.

**Test.** `test_bidirectional_control_in_a_tag_is_escaped` in `tests/server/test_page.py`.
