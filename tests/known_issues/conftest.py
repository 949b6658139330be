"""The fixtures of the client's and the importers' tests, and those for commands."""

from tests.client.conftest import clear_environment, refusing_url, start_node
from tests.importers.inspect_logs import write_log
from tests.known_issues.commands import try_command, try_on_cluster

__all__ = [
    "clear_environment",
    "refusing_url",
    "start_node",
    "try_command",
    "try_on_cluster",
    "write_log",
]
