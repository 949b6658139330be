"""What both methods derive from lineages and IDs: branches, factors and name-free orders."""
