"""Process attributes that the standard library does not expose."""

import ctypes
import os
import signal

PR_SET_PDEATHSIG = 1
PR_SET_NAME = 15
M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3

_libc = ctypes.CDLL(None, use_errno=True)


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process when the thread that forked it, in `parent_pid`, exits."""
    _libc.prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent_pid:  # the parent exited before the call above
        os._exit(1)


def set_process_name(name: str) -> None:
    """Set the name that `ps -o comm` and `top` show."""
    _libc.prctl(PR_SET_NAME, name.encode())


def retain_freed_memory() -> None:
    """Have glibc reuse freed buffers of up to 32 MiB, keeping up to 128 MiB free in a heap.

    By default it returns large buffers to the kernel, so every batch pays for new page faults.
    """
    _libc.mallopt(M_MMAP_THRESHOLD, 32 * 2**20)
    _libc.mallopt(M_TRIM_THRESHOLD, 128 * 2**20)
