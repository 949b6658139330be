"""What a child process leaves for its successor."""

import os

from forkline.utils.memory_files import create_memory_file


class RestartMemory:
    """One value in a memory file. The supervisor creates it, and each child inherits it."""

    def __init__(self) -> None:
        self._fd = create_memory_file("forkline-restart")

    def read_value(self) -> bytes:
        """Return the value, which is empty if none was written."""
        return os.pread(self._fd, os.fstat(self._fd).st_size, 0)

    def write_value(self, value: bytes) -> None:
        """A process that is killed meanwhile leaves the old value, an empty one, or `value`."""
        os.ftruncate(self._fd, 0)
        os.pwrite(self._fd, value, 0)
