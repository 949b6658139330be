"""Conversions of the data of earlier releases, which run once, at a start."""
