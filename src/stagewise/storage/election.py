"""How a coordinator follows the ledger as a standby, and takes the lead.

A round polls the mirrors, which changes nothing on them, and copies the best log: the one with
the highest (last epoch, length). Only if a majority has lost the leader does the coordinator
request promises for a new epoch. It then copies the best log again, which now includes every
record that an earlier leader can ever confirm. All bulk copying precedes the promises, so a
takeover is short and a coordinator with an unusable disk or etcd link deposes no one.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial

from stagewise.config import ClusterConfig
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.storage import (
    Entries,
    GetMirrorStatus,
    MirrorStatus,
    ReadEntries,
    RequestPromise,
)
from stagewise.storage.chain import Chain
from stagewise.storage.entry import encode_checked, parse_entries
from stagewise.storage.errors import LedgerConflictError, LogDamagedError, StorageError
from stagewise.storage.log import MAX_BATCH_COUNT, Log
from stagewise.storage.mirror import STALE_EPOCH_CODE
from stagewise.storage.quorum import LEDGER_CHANNEL, Quorum, create_quorums
from stagewise.storage.unused_epoch import draw_unused_epoch
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers

CANDIDACY_KEY = "candidacy"
REQUEST_TIMEOUT_FACTOR = 5
"""The timeout of a request, in units of `failover_seconds`. It is long for overloaded machines."""
STRAGGLER_WAIT_FACTOR = 0.05
"""The wait for the remaining replies once a poll is certain, in units of `failover_seconds`."""
SPLIT_VOTE_WAIT_FACTOR = 0.25
"""The same once a majority has replied, but a part of it has promised to another candidate."""


class ElectionBlockedError(StorageError):
    """This round cannot elect the coordinator. The message is the stall cause."""


@dataclass(frozen=True)
class ElectionResult:
    """A won election."""

    epoch: int
    incarnations: dict[str, int]
    """By name, the mirror incarnations that were running before the promises were requested."""


class Election:
    """The election rounds of one coordinator, until it leads."""

    def __init__(
        self,
        host: Host,
        cluster: ClusterConfig,
        name: str,
        peers: Peers,
        chain: Chain,
        shared_log: Log | None,
    ) -> None:
        self._host = host
        self._name = name
        self._peers = peers
        self._chain = chain
        self._shared_log = shared_log
        self._cluster = cluster
        self._failover_seconds = cluster.failover_seconds
        self._grace_start_time: float | None = None
        self._read_timeout_factor = 1
        """Starts low, because the mirror that is read may fail together with the leader."""

    async def run_round(self) -> ElectionResult | None:
        """Return the result if elected, or None if another coordinator leads."""
        statuses, errors = await self._poll_mirrors(GetMirrorStatus())
        await self._copy_best_mirror(statuses)
        available = {
            name: status
            for name, status in statuses.items()
            if status.live_leader in (None, self._name)
        }
        if len(available) < len(statuses) and not self._is_certain(available):
            if not self._is_sufficient(available):
                self._grace_start_time = None
                return None
            errors |= dict.fromkeys(statuses.keys() - available, "follows another coordinator")
        self._check_quorum(available, errors)
        await self._synchronize_shared_log(may_truncate=False)
        await self._check_confirmed_heads(statuses)
        promised_epoch = max(status.promised_epoch for status in statuses.values())
        epoch = max(promised_epoch, self._chain.last_epoch) + 1
        if self._chain.state.needs_unused_epoch:
            epoch = draw_unused_epoch(epoch, self._host.get_unix_time(), self._host.random)
        await self._chain.log.write_metadata(CANDIDACY_KEY, encode_checked(epoch), False)
        await self._collect_promises(epoch)
        return ElectionResult(epoch, {name: item.incarnation for name, item in statuses.items()})

    async def _collect_promises(self, epoch: int) -> None:
        promises, errors = await self._poll_mirrors(RequestPromise(epoch, self._name))
        self._check_quorum(promises, errors)
        await self._copy_best_mirror(promises)
        self._check_quorum(promises, errors)  # The copied entries may have added verifiers.
        await self._check_confirmed_heads(promises)
        await self._synchronize_shared_log(may_truncate=True)
        best_position = max(map(_get_position, promises.values()))
        if self._chain.last_epoch >= epoch or self._get_own_position() < best_position:
            raise ElectionBlockedError(f"another coordinator was elected after epoch {epoch}")

    def _get_own_position(self) -> tuple[int, int]:
        return self._chain.last_epoch, self._chain.length

    def _get_quorums(self) -> list[Quorum]:
        return create_quorums(self._cluster, self._chain.list_memberships())

    def _is_certain(self, statuses: dict[str, MirrorStatus]) -> bool:
        return all(item.is_certain(item.select_replies(statuses)) for item in self._get_quorums())

    def _is_sufficient(self, statuses: dict[str, MirrorStatus]) -> bool:
        return all(
            item.is_sufficient(item.select_replies(statuses)) for item in self._get_quorums()
        )

    def _check_quorum(self, statuses: dict[str, MirrorStatus], errors: dict[str, str]) -> None:
        now = asyncio.get_running_loop().time()
        if self._is_certain(statuses):
            return
        quorum = self._get_quorums()[-1]
        restarted_names = [name for name, status in statuses.items() if not status.is_current]
        if not self._is_sufficient(statuses):
            self._grace_start_time = None
        elif self._grace_start_time is None:
            self._grace_start_time = now
        elif now - self._grace_start_time >= quorum.get_grace_seconds(restarted_names):
            return
        voter_count = sum(status.is_voter for status in statuses.values())
        missing = "; ".join(f"{name}: {errors[name]}" for name in quorum.names if name in errors)
        cause = quorum.describe_uncertainty(statuses) or (
            f"waiting for ledger mirrors: {len(statuses)} of {len(quorum.names)} replied, "
            f"and {voter_count} of these hold the ledger"
        )
        raise ElectionBlockedError(f"{cause} ({missing})")

    async def _poll_mirrors(
        self, request: Message
    ) -> tuple[dict[str, MirrorStatus], dict[str, str]]:
        """Return the replies, and the error for every other mirror."""
        statuses: dict[str, MirrorStatus] = {}
        self._peers.add_verifiers(self._chain.list_memberships()[-1])
        names = self._get_quorums()[-1].names
        errors = dict.fromkeys(names, "no reply")
        refusing_names: list[str] = []
        loop = asyncio.get_running_loop()

        async def poll_mirror(name: str) -> None:
            try:
                statuses[name] = await self._peers.call(name, request, MirrorStatus, LEDGER_CHANNEL)
                del errors[name]
            except (OSError, RequestError) as error:
                errors[name] = str(error)
                if isinstance(error, RequestError) and error.code == STALE_EPOCH_CODE:
                    refusing_names.append(name)

        deadline = loop.time() + REQUEST_TIMEOUT_FACTOR * self._failover_seconds
        tasks = [asyncio.create_task(poll_mirror(name)) for name in names]
        try:
            while (
                pending := [task for task in tasks if not task.done()]
            ) and loop.time() < deadline:
                done, _ = await asyncio.wait(
                    pending, timeout=deadline - loop.time(), return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    break
                factor = self._get_wait_factor(statuses, len(refusing_names))
                deadline = min(deadline, loop.time() + factor * self._failover_seconds)
        finally:
            for task in tasks:
                task.cancel()
        return dict(statuses), errors

    def _get_wait_factor(self, statuses: dict[str, MirrorStatus], refusal_count: int) -> float:
        """Return the wait for the remaining replies, in units of `failover_seconds`."""
        if self._is_certain(statuses):
            return STRAGGLER_WAIT_FACTOR
        if self._is_sufficient(statuses):
            return 1
        if refusal_count and len(statuses) + refusal_count >= self._get_quorums()[-1].majority:
            return SPLIT_VOTE_WAIT_FACTOR
        return REQUEST_TIMEOUT_FACTOR

    async def _copy_best_mirror(self, statuses: dict[str, MirrorStatus]) -> None:
        if not statuses:
            return
        name = max(statuses, key=lambda name: _get_position(statuses[name]))
        if _get_position(statuses[name]) > self._get_own_position():
            await self._copy_log(name, partial(self._read_mirror, name), statuses[name].length)
        if await self._has_confirmed_head(name, statuses[name]):
            self._chain.confirm(statuses[name].confirmed_length)
            await self._chain.save_confirmation()

    async def _read_mirror(self, name: str, start: int) -> Sequence[bytes]:
        try:
            async with asyncio.timeout(self._read_timeout_factor * self._failover_seconds):
                reply = await self._peers.call(name, ReadEntries(start), Entries, LEDGER_CHANNEL)
        except (OSError, RequestError) as error:
            self._read_timeout_factor = min(2 * self._read_timeout_factor, REQUEST_TIMEOUT_FACTOR)
            raise ElectionBlockedError(f"cannot read the ledger of {name}: {error!r}") from None
        self._read_timeout_factor = 1
        return reply.entries

    async def _copy_log(
        self, name: str, read_batch: Callable[[int], Awaitable[Sequence[bytes]]], length: int
    ) -> None:
        start = min(self._chain.confirmed_length, length - 1)
        while start < length:
            try:
                entries = parse_entries(start, await read_batch(start))
            except LogDamagedError as error:
                raise ElectionBlockedError(f"the ledger of {name} is damaged: {error}") from None
            try:
                if not entries or not await self._chain.has_prefix(start, entries[0].previous_hash):
                    raise ElectionBlockedError(f"the ledger of {name} changed during the copy")
                await self._chain.extend(entries)
            except LedgerConflictError as error:
                raise ElectionBlockedError(f"{name} and {self._name}: {error}") from None
            await self._chain.save_confirmation()
            start += len(entries)

    async def _has_confirmed_head(self, name: str, status: MirrorStatus) -> bool:
        try:
            return await self._chain.has_prefix(status.confirmed_length, status.confirmed_hash)
        except LedgerConflictError as error:
            raise ElectionBlockedError(f"{name} and {self._name}: {error}") from None

    async def _check_confirmed_heads(self, statuses: dict[str, MirrorStatus]) -> None:
        if self._chain.length == 0:
            raise ElectionBlockedError(
                "no reachable node has a ledger. A new run needs `stagewise start`, and one that "
                "lost its disks needs `stagewise restore`"
            )
        missing = [self._name] if self._chain.length < self._chain.state.length else []
        for name, status in statuses.items():
            if not await self._has_confirmed_head(name, status):
                missing.append(name)
        if missing:
            raise ElectionBlockedError(
                f"the best reachable ledger has {self._chain.length} records, and lacks records "
                f"that are confirmed on {', '.join(missing)}"
            )

    async def _synchronize_shared_log(self, may_truncate: bool) -> None:
        """Adopt the shared log if it is the best, then make it equal to the local log.

        Before the promises, only confirmed entries are added and none is removed.
        """
        if (log := self._shared_log) is None:
            return
        length = await log.get_length()
        if await _read_position(log, length) > self._get_own_position():
            await self._copy_log("etcd", lambda start: log.read(start, MAX_BATCH_COUNT), length)
        start = await self._find_common_length(log, min(length, self._chain.length))
        if start < length:
            if not may_truncate:
                return
            for entry in await log.read(start, 1):
                await log.truncate(start, entry)
        while start < (self._chain.length if may_truncate else self._chain.confirmed_length):
            entries = await self._chain.read(start)
            if not may_truncate:
                del entries[self._chain.confirmed_length - start :]
            if not await log.append(start, [entry.data for entry in entries]):
                raise ElectionBlockedError(f"another coordinator wrote entry {start} to etcd")
            start += len(entries)

    async def _find_common_length(self, log: Log, max_length: int) -> int:
        """Bisect for the longest common prefix, starting with the usual answer, `max_length`."""
        low, high, length = 0, max_length, max_length
        while low < high:
            own_entry = await self._chain.read_entry(length - 1)
            if await log.read(length - 1, 1) == [own_entry.data]:
                low = length
            else:
                high = length - 1
            length = (low + high + 1) // 2
        return low


def _get_position(status: MirrorStatus) -> tuple[int, int]:
    return status.last_epoch, status.length


async def _read_position(log: Log, length: int) -> tuple[int, int]:
    """Return (last epoch, length). An empty or damaged log has the lowest position."""
    try:
        entries = parse_entries(length - 1, await log.read(length - 1, 1)) if length else []
    except LogDamagedError:
        entries = []
    return (entries[0].epoch, length) if entries else (0, 0)
