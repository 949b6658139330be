"""The loops that keep a replica's disk in line with the metadata, and its readiness."""
