"""The method for means, as generators over the queries of `forkline.pooling.queries`.

docs/method.md derives every step. `fit.py` runs them in order.
"""
