"""Reporting from an evaluation harness while it runs."""
