"""Array helpers, reproducible arithmetic, and the formulas of intervals."""
