"""The query by which the method for means counts the trials of each test."""

from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.queries.score_queries import KeyedSumsQuery


class HolderWeightsQuery(KeyedSumsQuery, frozen=True):
    """The number of tests by the sum of their holders' `weights`, if that is positive."""

    weights: Integers  # (record_count,)
