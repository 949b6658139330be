"""What the methods ask of the partitions. Each query says how its answers merge."""
