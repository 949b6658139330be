"""Synthetic runs with a known true value, and processes that stand in for sandboxes."""
