"""Fills in the workers, tests and attempts that a run does not name, and pools it again."""
