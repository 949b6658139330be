"""Imported once by the fork server of `tests.node_fork_server`, whose children become nodes."""

import gc
import os
from multiprocessing import forkserver

from forkline.cli import main
from forkline.node.linux import exit_with_parent
from forkline.node.supervisor import BLAS_THREAD_VARIABLES


def preload_node() -> None:
    """Do what a supervisor does before it forks, which is nearly all CPU time of a start."""
    os.environ.update(dict.fromkeys(BLAS_THREAD_VARIABLES, "1"))
    import forkline.cli.app
    import forkline.cli.commands.node_command
    import forkline.node.roles  # noqa: F401
    from forkline.node.kernels import load_kernels

    load_kernels()
    gc.freeze()


def run_node(arguments: list[str], environment: dict[str, str], log_path: str) -> None:
    """Run `forkline` with `arguments`, in the state that `spawn_process` gives a process."""
    os.setsid()
    # The fork server exits with the test process only if no child holds this descriptor.
    os.close(forkserver._forkserver._forkserver_alive_fd)
    exit_with_parent(os.getppid())
    with open(log_path, "ab") as log_file:
        os.dup2(log_file.fileno(), 1)
        os.dup2(log_file.fileno(), 2)
    os.environ.clear()
    os.environ.update(environment)
    main(arguments)


preload_node()
