"""Small files that other processes read while they are being replaced."""

import os
from pathlib import Path


def write_file_atomically(path: Path, content: bytes) -> None:
    """Replace `path`, so that a reader or a crash finds either the old or the new content."""
    temporary_path = path.with_name(f"{path.name}.tmp")
    with temporary_path.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
