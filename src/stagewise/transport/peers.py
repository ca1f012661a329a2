"""Connections to the trusted nodes of a run, by name."""

import asyncio
import functools
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from stagewise.config import REMOVED_ADDRESS, ClusterConfig
from stagewise.protocol.base import Message
from stagewise.transport.connection import Connection, Reply
from stagewise.transport.host import Host

_Waiters = list[asyncio.Future[Connection]]


def get_node_addresses(cluster: ClusterConfig) -> dict[str, str]:
    """Return the `host:port` address of every coordinator, verifier and relay, by name."""
    return (
        get_coordinator_addresses(cluster)
        | get_verifier_addresses(cluster)
        | get_relay_addresses(cluster)
    )


def get_coordinator_addresses(cluster: ClusterConfig) -> dict[str, str]:
    return {f"coordinator-{index}": address for index, address in enumerate(cluster.coordinators)}


def get_verifier_addresses(cluster: ClusterConfig) -> dict[str, str]:
    """Omits the removed verifiers."""
    return {
        f"verifier-{index}": address
        for index, address in enumerate(cluster.verifiers)
        if address != REMOVED_ADDRESS
    }


def get_verifier_index(name: str) -> int:
    return int(name.removeprefix("verifier-"))


def list_removed_verifiers(verifiers: Sequence[str]) -> list[str]:
    return [f"verifier-{index}" for index, item in enumerate(verifiers) if item == REMOVED_ADDRESS]


def remove_verifiers(verifiers: Sequence[str], names: Collection[str]) -> tuple[str, ...]:
    """Return the addresses without those of `names`. No other verifier changes its name."""
    return tuple(
        REMOVED_ADDRESS if f"verifier-{index}" in names else address
        for index, address in enumerate(verifiers)
    )


def get_relay_addresses(cluster: ClusterConfig) -> dict[str, str]:
    return {f"relay-{index}": address for index, address in enumerate(cluster.relays)}


def extend_cluster(cluster: ClusterConfig, verifiers: Sequence[str]) -> ClusterConfig:
    """Return `cluster` with the addresses of `verifiers` at the indices that it lacks."""
    return replace(cluster, verifiers=(*cluster.verifiers, *verifiers[len(cluster.verifiers) :]))


def select_members(cluster: ClusterConfig, members: Sequence[str]) -> ClusterConfig:
    """Return `cluster` with exactly the verifiers of an `Epoch`, if that names any."""
    pairs = zip(extend_cluster(cluster, members).verifiers, members, strict=False)
    verifiers = tuple(member if REMOVED_ADDRESS in (own, member) else own for own, member in pairs)
    return replace(cluster, verifiers=verifiers or cluster.verifiers)


def merge_members(first: Sequence[str], second: Sequence[str]) -> tuple[str, ...]:
    """Return the addresses of `first`, with the additions and the removals of `second`."""
    return remove_verifiers((*first, *second[len(first) :]), list_removed_verifiers(second))


def parse_address(address: str) -> tuple[str, int]:
    """Split `host:port` or `[IPv6]:port`, or raise `ValueError`."""
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and int(port) < 65536):
        raise ValueError(f"address {address!r} does not have the form host:port")
    return host.strip("[]"), int(port)


class Peers:
    """Dials on first use, and again after a connection closes.

    Each (name, channel) pair has its own connection, so a bulk transfer on one channel does not
    delay the messages of another. Calls that overlap a dial may be sent in any order.
    """

    def __init__(self, host: Host, cluster: ClusterConfig) -> None:
        self._network = host.network
        self.cluster = self._file_cluster = cluster
        self._addresses = get_node_addresses(cluster)
        self._connections: dict[tuple[str, str], Connection] = {}
        self._dials: dict[tuple[str, str], tuple[asyncio.Task[Connection], _Waiters]] = {}
        self._is_closed = False

    def add_verifiers(self, verifiers: Sequence[str]) -> None:
        """Learn the addresses that the run file lacks.

        A removed verifier leaves `cluster`, but can still be called to confirm its removal.
        """
        cluster = select_members(self._file_cluster, verifiers)
        for others in (self._file_cluster, self.cluster):
            cluster = extend_cluster(cluster, others.verifiers)
        if cluster == self.cluster:
            return
        previous_addresses = self._addresses
        self.cluster, self._addresses = cluster, previous_addresses | get_node_addresses(cluster)
        for name, address in previous_addresses.items():
            if address != self._addresses[name]:
                self.disconnect(name)

    async def call(
        self, name: str, request: Message, reply_type: type[Reply], channel: str = "control"
    ) -> Reply:
        """Send `request` to the node `name`. Raises `RequestError` or `ConnectionError`."""
        connection = await self.get_connection(name, channel)
        return await connection.call(request, reply_type)

    async def get_connection(self, name: str, channel: str = "control") -> Connection:
        """Return an open connection, or raise `ConnectionError`."""
        key = (name, channel)
        connection = self._connections.get(key)
        if connection is not None and not connection.is_closed:
            return connection
        if self._is_closed:
            raise ConnectionError("this node is shutting down")
        if name not in self._addresses:
            raise ConnectionError(f"the cluster configuration has no node {name!r}")
        if key not in self._dials:
            task = asyncio.create_task(self._network.connect(self._addresses[name], name))
            task.add_done_callback(functools.partial(self._finish_dial, key))
            self._dials[key] = (task, [])
        waiter: asyncio.Future[Connection] = asyncio.get_running_loop().create_future()
        self._dials[key][1].append(waiter)
        return await waiter

    def adopt_connection(self, name: str, channel: str, connection: Connection) -> None:
        """Use `connection` for a channel until it closes. Another node forwards it to `name`."""
        key = (name, channel)
        if (previous := self._connections.get(key)) is not None:
            previous.close(f"the link to {name} has failed")
        self._connections[key] = connection
        if key in self._dials:
            task, waiters = self._dials.pop(key)
            task.cancel()
            _resolve_waiters(waiters, connection)

    def disconnect(self, name: str) -> None:
        """Close all channels to `name`. Their calls fail, and the next call dials again."""
        reason = f"the connection to {name} was dropped"
        for key in [key for key in self._connections if key[0] == name]:
            self._connections.pop(key).close(reason)
        for key in [key for key in self._dials if key[0] == name]:
            task, waiters = self._dials.pop(key)
            task.cancel()
            _fail_waiters(waiters, reason)

    def close(self) -> None:
        """Close all connections, and refuse further calls."""
        self._is_closed = True
        for name in self._addresses:
            self.disconnect(name)

    def _finish_dial(self, key: tuple[str, str], task: asyncio.Task[Connection]) -> None:
        error = ConnectionError("the dial was cancelled") if task.cancelled() else task.exception()
        if key not in self._dials or self._dials[key][0] is not task:
            if error is None:
                task.result().close("the dial was cancelled")
            return
        _, waiters = self._dials.pop(key)
        if error is not None:
            _fail_waiters(waiters, str(error))
            return
        # If the peer has rebooted, a call on another channel waits on a dead connection.
        for (name, _), connection in list(self._connections.items()):
            if name == key[0]:
                connection.send_keepalive()
        self._connections[key] = task.result()
        _resolve_waiters(waiters, task.result())


def _resolve_waiters(waiters: _Waiters, connection: Connection) -> None:
    for waiter in waiters:
        if not waiter.done():
            waiter.set_result(connection)


def _fail_waiters(waiters: _Waiters, reason: str) -> None:
    for waiter in waiters:
        if not waiter.done():
            waiter.set_exception(ConnectionError(reason))
