"""Compares two runs by test. Each is first reduced to a summary that does not depend on the other.

A summary has a small part for the root (`run_summary`), and in each partition the matrices of its
scores (`answers.score_matrix`). The queries of a comparison read only those, and no index.
`score_comparison` is the entry point.
"""
