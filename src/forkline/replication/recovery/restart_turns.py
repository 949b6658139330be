"""Resumed replicas restart one at a time once the metadata store answers.

An ordinary start cannot resume, because it may have committed an epoch. If the store fails again
during that start, the replica is down for the rest of the outage, so the others must still serve.
The order affects only availability.
"""

import asyncio
import math
from typing import Literal

from forkline.errors import UnavailableError
from forkline.metadata.store import KeyValueStore
from forkline.replication.recovery.resumption import probe_store
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Handlers, PeerRequest, call_replicas

# While the store answers. A peer that has died during its turn delays the others for this long.
MAX_WAIT_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.2
PEER_TIMEOUT_SECONDS = 0.2

TurnState = Literal["ordinary", "resumed", "restarting"]


class GetTurnState(PeerRequest, frozen=True):
    """Reply: the replica's `TurnState`."""


class RestartTurns:
    """A replica claims the turn, and keeps it only if no peer then has or claims one."""

    def __init__(self, context: NodeContext, *, is_resumed: bool) -> None:
        self._context = context
        self._state: TurnState = "resumed" if is_resumed else "ordinary"
        self._resumed_names: set[str] = set()  # the peers whose last replies were not "ordinary"

    def get_handlers(self) -> Handlers:
        return {GetTurnState: self.get_state}

    async def get_state(self, request: GetTurnState) -> TurnState:
        return self._state

    async def wait_for_turn(self, store: KeyValueStore) -> None:
        """Return once `store` answers and no peer restarts, or it has answered for long enough."""
        loop, deadline = asyncio.get_running_loop(), math.inf
        while True:
            try:
                await probe_store(store)
            except UnavailableError:
                deadline = math.inf
            else:
                self._state, deadline = "restarting", min(deadline, loop.time() + MAX_WAIT_SECONDS)
            is_peer_restarting = await self._poll_peers()
            if self._state == "restarting" and (not is_peer_restarting or loop.time() > deadline):
                return
            self._state = "resumed"
            # Two replicas that have claimed the turn together both wait, for different times.
            await asyncio.sleep(POLL_INTERVAL_SECONDS * (0.5 + self._context.rng.random()))

    async def _poll_peers(self) -> bool:
        """Return whether a peer claims the turn, or has fallen silent since it had resumed."""
        context = self._context
        excluded_names = {context.settings.name, *context.directory.list_removed_names()}
        requests = {n: GetTurnState() for n in context.directory.nodes if n not in excluded_names}
        states = await call_replicas(context.transport, requests, str, PEER_TIMEOUT_SECONDS)
        silent_names = self._resumed_names - states.keys()
        self._resumed_names = silent_names | {n for n in states if states[n] != "ordinary"}
        return bool(silent_names) or "restarting" in states.values()
