"""Probes the links to other verifiers, so that the coordinator can place stages around a fault."""

import asyncio
import itertools
import math
from collections.abc import Callable, Sequence

from stagewise.config import ClusterConfig
from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.records import Placement
from stagewise.protocol.trusted import Probe
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers
from stagewise.verifier.supervision import run_with_restarts

PROBE_INTERVAL_FACTOR = 0.25
PROBE_TIMEOUT_FACTOR = 2
"""The interval of probes in units of `failover_seconds`, and their timeout in `reply_seconds`."""
PROBE_PADDING = bytes(10_000)
"""Exceeds a jumbo frame, because a link can drop only the packets of full size."""
DELAY_RATIO, MIN_DELAY_SECONDS = 1.5, 0.002
"""A probe has waited in a queue if it exceeds this multiple of the fastest one by this time."""


def find_linked_verifiers(placements: Sequence[Placement], name: str) -> list[str]:
    """Return the verifiers with which `name` exchanges hand-offs or stage state."""
    owners = [placement.owner for placement in placements]
    links = list(itertools.pairwise(owners))
    links += [(item.owner, item.backup) for item in placements if item.backup]
    return sorted({peer for link in links if name in link for peer in link} - {name})


class LinkProber:
    """Probes the links that the placements use, and each failed link until it recovers.

    `on_recovery` gets the name of a verifier that answers again after a probe has timed out.
    """

    def __init__(
        self, host: Host, cluster: ClusterConfig, name: str, on_recovery: Callable[[str], None]
    ) -> None:
        # Separate connections: the timeout of a probe must not close those of a slow transfer.
        self._peers = Peers(host, cluster)
        self._name = name
        self._on_recovery = on_recovery
        self._failover_seconds = cluster.failover_seconds
        self._unanswered_since: dict[str, float] = {}
        """By verifier, the send time of the first probe after the last reply."""
        self._last_seconds: dict[str, float] = {}
        self._min_seconds: dict[str, float] = {}
        """Both by verifier, of the answered probes."""
        self._timed_out_names: set[str] = set()
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._linked_verifiers: list[str] = []
        self.epoch = 0
        self.reply_seconds = cluster.failover_seconds
        """As the leader allows for a reply, so that a slow peer keeps its connections."""

    def add_verifiers(self, verifiers: Sequence[str]) -> None:
        self._peers.add_verifiers(verifiers)

    def set_placements(self, placements: Sequence[Placement]) -> None:
        self._linked_verifiers = find_linked_verifiers(placements, self._name)

    def reconnect(self, name: str) -> None:
        """Make the next probe dial, because an open connection hides that new ones fail."""
        if name not in self._unanswered_since:
            self._peers.disconnect(name)

    def get_silent_seconds(self) -> dict[str, float]:
        now = asyncio.get_running_loop().time()
        return {name: now - start_time for name, start_time in self._unanswered_since.items()}

    def get_probe_delays(self) -> dict[str, bool]:
        """Return by linked verifier whether the last or the pending probe has waited in a queue."""
        silent_seconds = self.get_silent_seconds()
        return {
            name: max(self._last_seconds[name], silent_seconds.get(name, 0.0))
            > DELAY_RATIO * self._min_seconds[name] + MIN_DELAY_SECONDS
            for name in self._linked_verifiers
            if name in self._last_seconds
        }

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            await run_with_restarts(self._send_probes)
        finally:
            self._peers.close()

    async def _send_probes(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                while True:
                    for name in (*self._linked_verifiers, *self._unanswered_since):
                        if name not in self._probes or self._probes[name].done():
                            self._probes[name] = group.create_task(self._probe_verifier(name))
                    await asyncio.sleep(PROBE_INTERVAL_FACTOR * self._failover_seconds)
        finally:
            self._unanswered_since.clear()  # A cancelled probe is no failed link.

    async def _probe_verifier(self, name: str) -> None:
        self._unanswered_since.setdefault(name, asyncio.get_running_loop().time())
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_FACTOR * self.reply_seconds):
                await self._peers.call(name, Probe(PROBE_PADDING, self.epoch), Done)
        except (TimeoutError, RequestError):
            # A peer refuses briefly after an election. If that lasts, it may have a successor.
            if self.get_silent_seconds()[name] > self.reply_seconds:
                self._timed_out_names.add(name)
                self._peers.disconnect(name)
        except ConnectionError:
            pass
        else:
            seconds = asyncio.get_running_loop().time() - self._unanswered_since.pop(name)
            self._last_seconds[name] = seconds
            self._min_seconds[name] = min(seconds, self._min_seconds.get(name, math.inf))
            if name in self._timed_out_names:
                self._timed_out_names.remove(name)
                self._on_recovery(name)
