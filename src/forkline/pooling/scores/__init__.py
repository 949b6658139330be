"""The method for runs whose records all have scores. docs/scores.md derives every step.

`scored_run` is the entry point. It finds each metric's design (`metric_design`), asks for the sums
of its tests (`sample_sums`), fits the interval (`fitting`) and builds the documents.
"""
