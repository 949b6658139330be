"""Structured logs: one JSON object per line on standard error.

Modules log through `logging.getLogger(__name__)`. The keys of `extra` become JSON members.
"""

import asyncio
import json
import logging
from datetime import UTC, datetime
from typing import Any

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Formats a record as one line of JSON that includes the members of `context`."""

    def __init__(self, context: dict[str, str]) -> None:
        super().__init__()
        self._context = context

    def format(self, record: logging.LogRecord) -> str:
        document = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._context,
            "pid": record.process,
            "logger": record.name,
            "message": record.getMessage(),
            **{
                key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES
            },
        }
        if record.exc_info:
            document["exception"] = self.formatException(record.exc_info)
        return json.dumps(document, default=str)


def configure_logging(level: str, **context: str) -> None:
    """Log Forkline's records from `level` up, and other libraries' warnings, as JSON."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(context))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("forkline").setLevel(level.upper())
    logging.captureWarnings(True)


def log_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Omit uvloop's failure to finish the TLS handshake of a cancelled connection attempt."""
    is_closed = str(context.get("exception")).endswith("the handler is closed")
    if not (is_closed and context.get("message") == "Fatal error on SSL protocol"):
        loop.default_exception_handler(context)
