"""The fixtures of the tests of the client and the command line."""

from tests.cli.conftest import open_client, run_command, run_on_cluster
from tests.client.conftest import clear_environment, refusing_url, start_node

__all__ = [
    "clear_environment",
    "open_client",
    "refusing_url",
    "run_command",
    "run_on_cluster",
    "start_node",
]
