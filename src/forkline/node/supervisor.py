"""The process that leads a node's process group.

It imports the code and loads the kernels once, then forks the children. A child therefore
(re)starts in milliseconds, shares the supervisor's memory pages, and receives its sockets and the
secret without a command line or a file.
"""

import gc
import json
import logging
import os
import resource
from collections.abc import Sequence
from pathlib import Path

from forkline.node.atomic_files import write_file_atomically
from forkline.node.children import Child, ChildGroup
from forkline.node.configuration import validate_settings
from forkline.node.linux import retain_freed_memory, set_process_name
from forkline.node.listeners import reserve_port
from forkline.node.logs import configure_logging
from forkline.settings import NodeSettings
from forkline.utils.directory_lock import lock_directory

PROCESS_FILE_NAME = "processes.json"
SUPERVISOR_ROLE = "supervisor"
# The processes of a node that was just killed hold the lock until the kernel has ended them.
LOCK_TIMEOUT_SECONDS = 5.0
STOP_TIMEOUT_SECONDS = 10.0
BLAS_THREAD_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS")

logger = logging.getLogger(__name__)


def run_node(settings: NodeSettings) -> None:
    """Run a node until SIGTERM or SIGINT. Call it in a fresh process that has no other thread.

    Raises:
        ConfigurationError: A setting is invalid, a port is in use, or the data directory is in
            use or belongs to another node.
        SupersededError: Another process has the node's name.
    """
    validate_settings(settings)
    _prepare_process(settings)
    data_directory = Path(settings.data_directory)
    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_directory(data_directory, LOCK_TIMEOUT_SECONDS):
        reserve_port(settings.host, settings.port).close()  # fail before a slow compilation

        gc.disable()  # imports create little garbage, so collections would only delay the start
        # Imported here because BLAS reads its thread count when NumPy is first imported.
        from forkline.migrations.data_directory import upgrade_data_directory
        from forkline.node.kernels import load_kernels
        from forkline.node.roles import create_children

        upgrade_data_directory(data_directory, allows_unclean_stop=settings.allow_unclean_upgrade)
        _write_process_file(data_directory, [])
        load_kernels()
        stages = create_children(settings)
        gc.freeze()  # a collection in a child would otherwise copy the shared pages
        gc.enable()
        _supervise_children(settings, stages)


def _prepare_process(settings: NodeSettings) -> None:
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    set_process_name("forkline-node")
    configure_logging(settings.log_level, node=settings.name, role=SUPERVISOR_ROLE)
    retain_freed_memory()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    os.environ.update(dict.fromkeys(BLAS_THREAD_VARIABLES, "1"))


def _supervise_children(settings: NodeSettings, stages: Sequence[Sequence[Child]]) -> None:
    """Start `stages` in order, and stop them in reverse order."""
    children = [child for stage in stages for child in stage]
    data_directory = Path(settings.data_directory)
    group = ChildGroup(children, lambda: _write_process_file(data_directory, children))
    logger.info("node starting", extra={"host": settings.host, "port": settings.port})
    try:
        group.run_until_terminated()
    finally:
        logger.info("node stopping")
        for stage in reversed(stages):
            group.stop(stage, settings.request_timeout_seconds + STOP_TIMEOUT_SECONDS)
        logger.info("node stopped")


def _write_process_file(data_directory: Path, children: Sequence[Child]) -> None:
    """Publish each role's process ID, for operators and tools."""
    pids = {SUPERVISOR_ROLE: os.getpid()} | {child.role: child.pid for child in children}
    try:
        write_file_atomically(data_directory / PROCESS_FILE_NAME, json.dumps(pids).encode())
    except OSError as error:  # a node with a full disk must still serve reads
        logger.warning("cannot write %s: %s", PROCESS_FILE_NAME, error)
