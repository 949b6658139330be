"""Arithmetic and interval formulas that the methods for scores and for means share."""
