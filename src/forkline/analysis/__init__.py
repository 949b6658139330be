"""Questions about many runs: their ranks, their trend, the health of their tests, and one table.

Importing this package loads no NumPy, so the client can use its documents.
"""
