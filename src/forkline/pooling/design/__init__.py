"""The design of a run with scores: which scores count, and which records form groups."""
