"""The method for runs whose records all have scores. docs/scores.md derives every step.

A partition holds `score_index` and answers `score_queries` through `score_snapshot`. The root
chooses `groupings`, fits samples of tests (`sample_fit`) and builds the documents.
"""
