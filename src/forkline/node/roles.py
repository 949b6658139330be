"""The roles of a node's child processes, and the start-up that they share."""

import asyncio
import os
import signal
import socket
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack
from functools import partial
from typing import Any, TypeAlias

import uvloop

from forkline.errors import ConfigurationError
from forkline.metadata.model import NodeRestartError
from forkline.node.certificate_expiry import read_expiry_times
from forkline.node.children import STOP_SIGNAL, Child
from forkline.node.configuration import PEER_PORT_COUNT
from forkline.node.linux_host import LinuxHost
from forkline.node.listeners import open_listener, open_shared_listeners
from forkline.node.logs import configure_logging, log_loop_exception
from forkline.node.throttle import STARVATION_SIGNAL
from forkline.reduce.memory.node_usage import create_usage_memory, has_decisions
from forkline.reduce.reducer_process import run_archiver, run_reducer
from forkline.replication.witness.witness_store import WitnessFormatError
from forkline.rpc.node_context import NodeContext, open_context
from forkline.rpc.shared_listener import share_listener
from forkline.rpc.transport import ARCHIVER_ROLE, REDUCER_ROLE_PREFIX, REPLICA_ROLE
from forkline.server.ingress_process import run_ingress
from forkline.server.recovery_responder import respond_until_open
from forkline.server.shared_counters import create_counter_file
from forkline.service.background.replica_process import run_replica
from forkline.settings import NodeSettings
from forkline.storage.identity import IdentityError
from forkline.utils.concurrency import BackgroundTasks, wait_unless_stopped
from forkline.utils.restart_memory import RestartMemory

INGRESS_ROLE_PREFIX = "ingress-"
# A reducer sets the niceness of each thread: see `forkline.reduce.scheduling`.
ARCHIVER_NICENESS = 10

# Called with the context, the listener and the keyword argument `stop`, an `asyncio.Event`.
Main: TypeAlias = Callable[..., Awaitable[None]]


def create_children(settings: NodeSettings) -> list[list[Child]]:
    """Open every listener; return the children in stages, each of which uses those before it."""
    background_mains = {ARCHIVER_ROLE: partial(_run_in_background, run_archiver, ARCHIVER_NICENESS)}
    usage_memory = create_usage_memory(settings.reducer_count)
    for slot in range(settings.reducer_count):
        reducer_main = partial(run_reducer, slot=slot, usage_memory=usage_memory)
        background_mains[f"{REDUCER_ROLE_PREFIX}{slot}"] = partial(
            _run_in_background, reducer_main, 0
        )
    listeners = [
        open_listener(settings.host, settings.peer_port and settings.peer_port + index)
        for index in range(PEER_PORT_COUNT)
    ]
    ports = [listener.getsockname()[1] for listener in listeners]
    addresses, peer_listeners = {}, {}
    shares: list[Any] = [*listeners[:-1], *share_listener(listeners[-1], settings.reducer_count)]
    for index, role in enumerate([REPLICA_ROLE, *background_mains]):
        addresses[role] = settings.advertised_host, ports[min(index, PEER_PORT_COUNT - 1)]
        peer_listeners[role] = shares[index]
    http_listeners = open_shared_listeners(settings.host, settings.port, settings.ingress_count)
    ingress_main = partial(
        run_ingress,
        metrics_fd=create_counter_file(),
        # Read once: after a renewal on disk, the children that keep running use the old files.
        expiry_times=read_expiry_times(settings),
        on_starvation=partial(os.kill, os.getpid(), STARVATION_SIGNAL),
    )

    def may_throttle(role: str) -> bool:
        if role.startswith(REDUCER_ROLE_PREFIX):
            return not has_decisions(usage_memory, int(role.removeprefix(REDUCER_ROLE_PREFIX)))
        return role == ARCHIVER_ROLE

    def create_child(role: str, listener: socket.socket, main: Main) -> Child:
        memory = RestartMemory()
        run = partial(_run_role, settings, role, addresses, listener, memory, main)
        return Child(role, listener, run, memory, partial(may_throttle, role))

    replica_main = partial(
        run_replica, addresses=addresses, host=LinuxHost(settings.data_directory)
    )
    return [
        [create_child(REPLICA_ROLE, peer_listeners[REPLICA_ROLE], replica_main)],
        [create_child(role, peer_listeners[role], main) for role, main in background_mains.items()],
        [
            create_child(f"{INGRESS_ROLE_PREFIX}{slot}", listener, partial(ingress_main, slot=slot))
            for slot, listener in enumerate(http_listeners)
        ],
    ]


def _run_role(
    settings: NodeSettings,
    role: str,
    addresses: dict[str, tuple[str, int]],
    listener: socket.socket,
    memory: RestartMemory,
    main: Main,
) -> None:
    configure_logging(settings.log_level, node=settings.name, role=role)
    opening = open_context(settings, role, addresses, memory)
    if role.startswith(INGRESS_ROLE_PREFIX):
        opening = respond_until_open(settings, listener, opening)
    try:
        uvloop.run(_serve_role(opening, listener, main))
    except (IdentityError, WitnessFormatError) as error:
        raise ConfigurationError(str(error)) from error
    except ExceptionGroup as group:
        cause: Exception | None = group.subgroup(NodeRestartError)
        while isinstance(cause, ExceptionGroup):
            cause = cause.exceptions[0]
        if cause:
            raise cause from None
        raise


async def _serve_role(
    opening: AbstractAsyncContextManager[NodeContext], listener: socket.socket, main: Main
) -> None:
    asyncio.get_running_loop().set_exception_handler(log_loop_exception)
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(STOP_SIGNAL, stop.set)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {STOP_SIGNAL})
    async with AsyncExitStack() as stack:
        # Opening the context waits for as long as the metadata store is unavailable.
        context = await wait_unless_stopped(stack.enter_async_context(opening), stop)
        if context is not None:
            stack.push_async_callback(_cancel_other_tasks)
            await main(context, listener, stop=stop)


async def _cancel_other_tasks() -> None:
    """End the peers' handlers and all shared work, before the context and the executor close.

    The listeners are closed already, but a task can start another one while it unwinds.
    """
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        await BackgroundTasks(tasks).cancel_all()


async def _run_in_background(
    main: Main, niceness: int, context: NodeContext, listener: socket.socket, stop: asyncio.Event
) -> None:
    """Run a role that holds only soft state, and so is stopped by cancellation."""
    os.nice(niceness)
    await wait_unless_stopped(main(context, listener), stop)
