"""A run's hash partitions: their placement, their indexes, and the tree that queries them."""
