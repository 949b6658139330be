"""A reducer's indexes, and how they are kept within its memory budget."""
