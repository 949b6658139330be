"""Bounds for the retries and copies that a run does not declare.

They may read scores, and they only widen an interval. A run whose declarations give each slot one
record executes none of them.
"""
