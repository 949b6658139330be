"""`python tests/faults/failpoints.py DIRECTORY ARGUMENTS...` is `forkline` with failpoints.

A file in DIRECTORY arms the failpoint of its name, and holds a signal number. The first process to
reach that failpoint renames the file to NAME.fired-PID and sends itself the signal. A file
clock-NODE holds the seconds to add to that node's wall clock from its next start. While the file
slow-lookups exists, every lookup of a name takes 5 s.
"""

import contextlib
import os
import socket
import sys
import time
from pathlib import Path

SEAL_STEPS = ("checked", "fenced", "listed", "written_back", "reduced", "committed")
MOVE_STEPS = ("added", "announced")
SLOW_LOOKUPS_NAME = "slow-lookups"
SLOW_LOOKUP_SECONDS = 5.0  # glibc's timeout for one name server


def install_failpoints(directory: Path) -> None:
    """Wrap the production methods, which therefore need no hooks."""
    from forkline.reduce.partitions.tree import TreeNode
    from forkline.replication.quorum import Quorums
    from forkline.replication.replica_messages import ListBatches
    from forkline.service.background.run_mover import RunMover
    from forkline.service.lifecycle import Lifecycle

    def reach_failpoint(name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            fired_path = (directory / name).rename(directory / f"{name}.fired-{os.getpid()}")
            os.kill(os.getpid(), int(fired_path.read_text()))

    def wrap_method(owner, method_name, name_before, name_after) -> None:
        """`name_before` and `name_after` map the arguments to a failpoint's name, or to None."""
        method = getattr(owner, method_name)

        async def call_method(self, *arguments, **options):
            if name := name_before(*arguments):
                reach_failpoint(name)
            value = await method(self, *arguments, **options)
            if name := name_after(*arguments):
                reach_failpoint(name)
            return value

        setattr(owner, method_name, call_method)

    def name_step(step, is_seal=lambda *_: True):
        return lambda *arguments: is_seal(*arguments) and f"seal_{step}"

    def name_nothing(*_):
        return None

    def is_fence(stream, request, *_):
        return isinstance(request, ListBatches) and stream.state == "fenced"

    def is_fenced(_, stream):
        return stream.state == "fenced"

    wrap_method(Lifecycle, "_require_complete", name_nothing, name_step("checked"))
    wrap_method(Quorums, "gather", name_step("fenced", is_fence), name_step("listed", is_fence))
    wrap_method(Lifecycle, "_select_by_quorum", name_nothing, name_step("written_back", is_fenced))
    wrap_method(Lifecycle, "_commit_sealed", name_step("reduced"), name_step("committed"))
    wrap_method(RunMover, "_announce_streams", lambda _: "move_added", lambda _: "move_announced")
    wrap_method(
        TreeNode,
        "_answer_own_partition",
        name_nothing,
        lambda request: f"reduce_round_{request.round_index}",
    )


def remove_partition_limit() -> None:
    """Give a small run its whole `partition_count`, so that one reducer has several partitions."""
    from forkline.reduce.memory import index_cache
    from forkline.reduce.partition_placement import plan_partition_count

    index_cache.limit_partition_count = lambda config, stream, record_count, _: (
        plan_partition_count(config, stream, record_count)
    )


def shift_clock(directory: Path) -> None:
    [name] = (item.removeprefix("--name=") for item in sys.argv if item.startswith("--name="))
    with contextlib.suppress(FileNotFoundError):
        offset_seconds, get_time = float((directory / f"clock-{name}").read_text()), time.time
        time.time = lambda: get_time() + offset_seconds


def delay_lookups(directory: Path) -> None:
    def look_up_host(host, *arguments, **options):
        if host == "localhost" and (directory / SLOW_LOOKUPS_NAME).exists():
            time.sleep(SLOW_LOOKUP_SECONDS)
        return look_up_promptly(host, *arguments, **options)

    look_up_promptly, socket.getaddrinfo = socket.getaddrinfo, look_up_host


if __name__ == "__main__":
    from forkline.cli import main
    from forkline.node.supervisor import BLAS_THREAD_VARIABLES

    os.environ.update(dict.fromkeys(BLAS_THREAD_VARIABLES, "1"))  # the supervisor would be too late
    shift_clock(Path(sys.argv[1]))
    delay_lookups(Path(sys.argv[1]))
    remove_partition_limit()
    install_failpoints(Path(sys.argv.pop(1)))
    main()
