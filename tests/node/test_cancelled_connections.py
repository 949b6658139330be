"""uvloop before 0.23 closes the descriptor of a cancelled connection attempt twice."""

import asyncio
import os
import socket
import tomllib
from pathlib import Path

import uvloop
from packaging.requirements import Requirement


def test_cancelled_connection_closes_no_other_file():
    async def cancel_connection():
        client_socket, server_socket = socket.socketpair()
        with client_socket, server_socket:
            loop = asyncio.get_running_loop()
            task = asyncio.create_task(loop.create_connection(asyncio.Protocol, sock=client_socket))
            await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            descriptor = os.open(os.devnull, os.O_RDONLY)  # reuses that of client_socket
        os.close(descriptor)

    uvloop.run(cancel_connection())


def test_dependencies_exclude_uvloop_releases_that_close_twice():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    requirements = {item.name: item for item in map(Requirement, project["dependencies"])}
    assert not list(requirements["uvloop"].specifier.filter(["0.21.0", "0.22.1"]))
