"""`python slow_disk.py FILE ARGUMENTS...` is `forkline`, with slow syncs while FILE exists."""

import os
import sys
import time
from collections.abc import Callable

SYNC_DELAY_SECONDS = 0.2


def delay_calls(sync: Callable[[int], None], flag_path: str) -> Callable[[int], None]:
    def sync_after_delay(descriptor: int) -> None:
        if os.access(flag_path, os.F_OK):
            time.sleep(SYNC_DELAY_SECONDS)
        sync(descriptor)

    return sync_after_delay


if __name__ == "__main__":
    from forkline.cli import main

    flag_path = sys.argv.pop(1)
    os.fsync, os.fdatasync = delay_calls(os.fsync, flag_path), delay_calls(os.fdatasync, flag_path)
    main()
