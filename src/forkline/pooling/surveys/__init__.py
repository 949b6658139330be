"""Facts about a run's records that are read from its index, without a statistical method."""
