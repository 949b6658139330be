"""The JSON log format."""

import json
import logging
from pathlib import Path

from forkline.node.logs import JsonFormatter


def test_record_is_one_json_line_with_context_extras_and_exception() -> None:
    error = ValueError("bad value")
    record = logging.getLogger("forkline.test").makeRecord(
        "forkline.test",
        logging.ERROR,
        __file__,
        1,
        "run %s failed",
        ('a\n"b"\x1b',),
        (ValueError, error, None),
        extra={"path": Path("/data"), "count": 2},
    )
    line = JsonFormatter({"node": "a"}).format(record)
    assert line.isprintable()
    document = json.loads(line)
    assert document.pop("time").endswith("+00:00")
    assert document == {
        "level": "error",
        "node": "a",
        "pid": record.process,
        "logger": "forkline.test",
        "message": 'run a\n"b"\x1b failed',
        "path": "/data",
        "count": 2,
        "exception": "ValueError: bad value",
    }
