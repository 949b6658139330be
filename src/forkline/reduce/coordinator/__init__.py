"""The root reducer of a run: it answers reads, seals, gates and progress counts."""
