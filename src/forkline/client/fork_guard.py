"""A lock that delays `fork` while a thread of the client holds a lock of OpenSSL or of an import.

The child would inherit that lock in its locked state, without the thread that releases it.
"""

import os
import threading

FORK_LOCK = threading.RLock()

if hasattr(os, "register_at_fork"):  # Windows has no fork
    os.register_at_fork(
        before=FORK_LOCK.acquire,
        after_in_parent=FORK_LOCK.release,
        after_in_child=FORK_LOCK.release,
    )
