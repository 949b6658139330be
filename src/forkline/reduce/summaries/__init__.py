"""The summaries of sealed runs, from which comparisons read no record. They are a cache."""
