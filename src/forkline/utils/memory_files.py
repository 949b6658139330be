"""Files in memory, which need no writable directory."""

import ctypes

_MFD_CLOEXEC = 1


def create_memory_file(name: str) -> int:
    """Return the descriptor of an empty file. `name` only labels it in /proc."""
    # conda-forge's Python is built against an old glibc, and so lacks os.memfd_create.
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor: int = libc.memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "memfd_create failed")
    return descriptor
