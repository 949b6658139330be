"""Checks that imported scores are complete and consistent, and may be pooled or compared."""
