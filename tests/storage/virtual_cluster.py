"""Ledgers and mirrors on virtual time, with faults, and a check of every confirmed record."""

import asyncio
import contextlib
import copy
import random
from collections.abc import Callable, Sequence
from types import SimpleNamespace

from stagewise.config import ClusterConfig, RunConfig
from stagewise.protocol.base import Message
from stagewise.protocol.records import Enrolment
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.errors import LeadershipLostError, LogDamagedError
from stagewise.storage.ledger import Ledger
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.mirror import LedgerMirror
from stagewise.storage.receipts import get_position
from stagewise.testing.simulator.loop import Process
from stagewise.transport.peers import Peers
from tests.storage.records import GENESIS, create_worker, encode_records

SILENCE_TIMEOUT_SECONDS = 20


class MemoryLog:
    """A `LocalLog`. A crash can fall before or after each write."""

    def __init__(self, generator: random.Random) -> None:
        self.entries: list[bytes] = []
        self.metadata: dict[str, bytes] = {}
        self.unsynced_metadata: dict[str, bytes] = {}
        self.is_full = self.is_damaged = False
        self.read_entry_count = 0
        self._random = generator

    async def get_length(self) -> int:
        await self._begin_operation()
        return len(self.entries)

    async def read(self, start: int, count: int) -> list[bytes]:
        await self._begin_operation()
        self.read_entry_count += len(self.entries[start : start + count])
        return self.entries[start : start + count]

    async def append(self, index: int, entries: Sequence[bytes]) -> bool:
        await self._begin_operation(is_write=True)
        if index == len(self.entries):
            self.entries += entries
        is_stored = self.entries[index : index + len(entries)] == list(entries)
        await self._sync()
        return is_stored

    async def truncate(self, index: int, entry: bytes) -> None:
        await self._begin_operation(is_write=True)
        if self.entries[index : index + 1] == [entry]:
            del self.entries[index:]
        await self._sync()

    async def read_metadata(self, key: str) -> bytes | None:
        await self._begin_operation()
        return (self.metadata | self.unsynced_metadata).get(key)

    async def write_metadata(self, key: str, value: bytes, is_durable: bool) -> None:
        await self._begin_operation(is_write=True)
        self.unsynced_metadata[key] = value
        if is_durable:
            await self._sync()

    async def reload_from_disk(self) -> dict[str, bytes]:
        await self._begin_operation()
        return self.metadata | self.unsynced_metadata

    async def quarantine_file(self) -> None:
        self.entries, self.metadata, self.unsynced_metadata = [], {}, {}
        self.is_damaged = False

    async def _begin_operation(self, is_write: bool = False) -> None:
        await asyncio.sleep(self._random.uniform(0, 0.001))
        if self.is_damaged:
            raise LogDamagedError("database disk image is malformed")
        if is_write and self.is_full:
            raise OSError("database or disk is full")

    async def _sync(self) -> None:
        self.metadata |= self.unsynced_metadata
        self.unsynced_metadata.clear()
        await asyncio.sleep(self._random.uniform(0, 0.003))


class VirtualCluster:
    """`hashes` holds every head that any node has ever exposed; two that differ fail the test."""

    def __init__(
        self,
        verifier_count: int,
        coordinator_count: int = 1,
        has_etcd: bool = False,
        seed: int = 0,
        shares_machine: bool = False,
    ) -> None:
        self.random = random.Random(seed)
        self.coordinators = [f"coordinator-{index}" for index in range(coordinator_count)]
        self.verifiers = [f"verifier-{index}" for index in range(verifier_count)]
        self.names = [*self.coordinators, *self.verifiers]
        cluster = ClusterConfig(
            coordinators=(*(self.verifiers[:1] if shares_machine else self.coordinators),),
            verifiers=(*self.verifiers,),
            etcd_endpoints=("etcd",) if has_etcd else (),
        )
        self.config = RunConfig(model=GENESIS.model, cluster=cluster)
        self.coordinator_configs = dict.fromkeys(self.coordinators, self.config)
        self.logs = {name: MemoryLog(self.random) for name in self.names}
        self.logs["coordinator-0"].entries += encode_records([GENESIS])
        self.etcd = MemoryLog(self.random) if has_etcd else None
        self.nodes: dict[str, Ledger | LedgerMirror] = {}
        self.processes: dict[str, Process] = {}
        self.cut_links: set[tuple[str, str]] = set()
        self.latency_seconds: dict[str, float] = {}
        """By name, the additional delay of each message from that node."""
        self.locations: dict[str, NodeLocation] = {}
        """What each mirror reports after its next start."""
        self.redirections: dict[tuple[str, str], str] = {}
        """By (caller, name), the other process to which the caller's run file leads."""
        self.hashes: dict[int, str] = {}
        self.unchecked_names: set[str] = set()
        """Mirrors that a test has given a forged history."""
        self.reported_worker_ids: list[int] = []
        """One for each append that returned."""
        self.needs_receipts = False
        """For each coordinator's next start. This cluster has no workers and no operator, so that
        by default the rules for disks alone must keep every record."""
        self.leader: str | None = None
        self._next_worker_id = 0
        self._loop = asyncio.get_running_loop()

    def start(self, *names: str) -> None:
        for name in names or self.names:
            if name not in self.processes:
                self.processes[name] = Process(name)
                run_node = self._run_coordinator if name in self.coordinators else self._run_mirror
                task = self._loop.spawn(self.processes[name], run_node(name))
                task.add_done_callback(lambda task: task.cancelled() or task.result())

    def crash_node(self, *names: str) -> None:
        """Cut the power of the nodes."""
        for name in names or self.names:
            if name in self.processes:
                self._loop.kill_process(self.processes.pop(name))
                self.nodes.pop(name, None)
                self.logs[name] = self.copy_disk(name)

    def copy_disk(self, name: str) -> MemoryLog:
        log = copy.copy(self.logs[name])
        log.entries, log.metadata, log.unsynced_metadata = [*log.entries], {**log.metadata}, {}
        return log

    def erase(self, *names: str) -> None:
        self.crash_node(*names)
        self.logs |= {name: MemoryLog(self.random) for name in names}

    def resume(self, name: str) -> None:
        self._loop.resume_process(self.processes[name])

    def isolate_node(self, name: str) -> None:
        for other in (*self.names, "etcd"):
            self.cut_links |= {(name, other), (other, name)}

    @contextlib.asynccontextmanager
    async def present_receipts(self, state: LedgerState, worker_ids: Sequence[int] | None = None):
        """Let workers keep joining with the receipt of `state`. The default is all of them."""
        position = get_position(state)
        worker_ids = list(state.workers) if worker_ids is None else worker_ids

        async def join_verifiers() -> None:
            while True:
                await asyncio.sleep(0.5)
                for worker_id in worker_ids:
                    if mirror := self.nodes.get(self.random.choice(self.verifiers)):
                        mirror.add_receipt(position, create_worker(worker_id).invitation_id)

        task = asyncio.create_task(join_verifiers())
        try:
            yield
        finally:
            task.cancel()

    async def wait_until(self, condition: Callable[[], object], timeout: float = 60) -> float:
        """Return the virtual seconds until `condition` holds."""
        start_time = self._loop.now
        while not condition():
            causes = [
                self.nodes[name].stall_cause for name in self.coordinators if name in self.nodes
            ]
            assert self._loop.now - start_time < timeout, causes
            await asyncio.sleep(0.02)
        return self._loop.now - start_time

    async def wait_for_appends(self, count: int = 3, timeout: float = 60) -> float:
        target = len(self.reported_worker_ids) + count
        return await self.wait_until(lambda: len(self.reported_worker_ids) >= target, timeout)

    async def check_convergence(self) -> None:
        """Check that appends resume, and that every running node gets every reported record."""
        await self.wait_for_appends()
        expected = set(self.reported_worker_ids)
        await self.wait_until(
            lambda: all(expected <= node.state.workers.keys() for node in self.nodes.values())
        )
        for name in self.verifiers:
            if name in self.nodes:
                await asyncio.wait_for(self.nodes[name].wait_until_current(), 60)

    async def assert_stalled(self, seconds: float = 30) -> None:
        await asyncio.sleep(0.1)
        count = len(self.reported_worker_ids)
        await asyncio.sleep(seconds)
        assert len(self.reported_worker_ids) == count

    def _observe_state(self, state: LedgerState) -> None:
        if self.hashes.setdefault(state.length, state.head_hash) != state.head_hash:
            self._loop.fail(AssertionError(f"two confirmed entries at index {state.length - 1}"))

    async def _run_mirror(self, name: str) -> None:
        host = SimpleNamespace(random=self.random)
        mirror = LedgerMirror(host, self.config, self.logs[name], self.locations.get(name))
        await mirror.open()
        if name not in self.unchecked_names:
            mirror.on_change = lambda: self._observe_state(mirror.state)
        self.nodes[name] = mirror

    async def _run_coordinator(self, name: str) -> None:
        async def call(target: str, request: Message, *_: object) -> Message:
            return await self._call_mirror(name, target, request)

        host = SimpleNamespace(random=self.random, network=None)
        config = self.coordinator_configs[name]
        peers = Peers(host, config.cluster)
        peers.call = call
        etcd = _RemoteLog(self, name) if self.etcd else None
        ledger = self.nodes[name] = Ledger(
            host, config, name, peers, self.logs[name], etcd, needs_receipts=self.needs_receipts
        )
        ledger.on_record = lambda _: self._observe_state(ledger.state)
        while True:
            reported = set(self.reported_worker_ids)
            await ledger.acquire_leadership()
            assert reported <= ledger.state.workers.keys(), "a reported record is lost"
            self.leader = name
            try:
                async with asyncio.TaskGroup() as group:
                    group.create_task(ledger.run_replication())
                    group.create_task(self._append_records(ledger))
            except* LeadershipLostError:
                pass

    async def _append_records(self, ledger: Ledger) -> None:
        while True:
            worker_id = self._next_worker_id = self._next_worker_id + 1
            await ledger.append(Enrolment((create_worker(worker_id),)))
            self.reported_worker_ids.append(worker_id)
            await asyncio.sleep(self.random.choice([0.001, 0.1, 0.5]))

    async def transmit(self, source: str, target: str) -> None:
        await asyncio.sleep(self.random.uniform(0.001, 0.01) + self.latency_seconds.get(source, 0))
        for _ in range(2 * SILENCE_TIMEOUT_SECONDS):
            if (source, target) not in self.cut_links:
                return
            await asyncio.sleep(0.5)
        raise ConnectionError("the peer was silent")

    async def _call_mirror(self, source: str, target: str, request: Message) -> Message:
        target = self.redirections.get((source, target), target)
        await self.transmit(source, target)
        if target not in self.nodes:
            raise ConnectionError("connection refused")
        task = self._loop.spawn(self.processes[target], self.nodes[target].handle_request(request))
        task.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.wait([task], timeout=SILENCE_TIMEOUT_SECONDS)
        await self.transmit(target, source)
        if not task.done() or task.cancelled():
            raise ConnectionError("connection lost")
        return task.result()


class _RemoteLog:
    """One coordinator's client of the shared log. A write that times out can still land."""

    def __init__(self, cluster: VirtualCluster, name: str) -> None:
        self._cluster = cluster
        self._name = name

    def __getattr__(self, method_name: str) -> Callable:
        async def run_operation(*args: object) -> object:
            with contextlib.suppress(ConnectionError):
                await self._cluster.transmit(self._name, "etcd")
                result = await getattr(self._cluster.etcd, method_name)(*args)
                await self._cluster.transmit("etcd", self._name)
                return [result]

        async def call(*args: object) -> object:
            task = asyncio.create_task(run_operation(*args))
            await asyncio.wait([task], timeout=1)
            if not task.done() or task.result() is None:
                raise ConnectionError("no etcd endpoint accepts requests")
            return task.result()[0]

        return call
