"""A run's hash partitions: the choice of their reducers, and the tree that queries them."""
