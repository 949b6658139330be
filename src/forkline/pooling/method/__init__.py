"""The method for means, as generators over the queries of `forkline.pooling.queries`.

docs/method.md derives every step. `fit.py` runs them in order.
"""

from forkline.pooling.method.explanation import compute_explanation
from forkline.pooling.method.mean_comparison import compute_mean_comparison
from forkline.pooling.method.statistics import compute_statistics

__all__ = ["compute_explanation", "compute_mean_comparison", "compute_statistics"]
