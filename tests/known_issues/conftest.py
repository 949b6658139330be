"""The fixtures of the client's tests."""

from tests.client.conftest import clear_environment, refusing_url, start_node

__all__ = ["clear_environment", "refusing_url", "start_node"]
