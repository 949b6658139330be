"""The method for runs whose records all have scores. docs/scores.md derives every step.

A partition holds `index.score_index` and answers `score_queries` through `index.score_snapshot`.
The root chooses `factors`, fits samples of tests (`fitting`) and builds the documents.
"""
