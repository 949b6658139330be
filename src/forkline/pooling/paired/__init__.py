"""Compares two runs by test. Each is first reduced to a summary that does not depend on the other.

A summary has a small part for the root (`run_summary.py`), and in each partition the matrices of
its scores (`score_matrix.py`). The queries of a comparison read only those, and no index.
"""
