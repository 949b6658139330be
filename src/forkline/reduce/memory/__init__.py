"""Keeps a reducer's indexes within its memory budget."""
