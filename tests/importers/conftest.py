"""Fixtures that the importers' tests share."""

from tests.importers.inspect_logs import write_log

__all__ = ["write_log"]
