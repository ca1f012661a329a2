"""The nodes of `stagewise local`, on simulated machines with the links of the section `local`."""

import random
from collections.abc import Callable

from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.coordinator.node import Coordinator
from stagewise.data.sampler import Sampler
from stagewise.protocol.base import Done, Message
from stagewise.protocol.records import BlobId, Genesis, Pause, Record
from stagewise.protocol.status import Applied, ChangeSettings, RequestRollback, RunStatus
from stagewise.relay.node import run_relay
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.entry import create_entry
from stagewise.testing.harness.network import ShapedNetwork
from stagewise.testing.harness.workers import SimulatedWorker
from stagewise.testing.simulator.disk import DiskImage, LogImage
from stagewise.testing.simulator.loop import Process
from stagewise.testing.simulator.machine import FakeHost, Machine
from stagewise.testing.simulator.world import World
from stagewise.transport.authority import Authority
from stagewise.transport.identity import SECRET_BYTES
from stagewise.transport.invitation import create_invitation
from stagewise.transport.link import draw_worker_link
from stagewise.transport.peers import Peers
from stagewise.verifier.node import run_verifier

OPERATION_SECONDS = 0.0005
"""The median time of a disk operation or a blocking call on a trusted machine."""


class SimulatedCluster:
    """Starts every node, with the run paused. `on_record` receives each confirmed record."""

    def __init__(
        self, config: RunConfig, sampler: Sampler, on_record: Callable[[Record], None]
    ) -> None:
        verifier_count = config.local.verifier_count or max(config.model.stage_count, 2)
        names = [f"verifier-{index}" for index in range(verifier_count)]
        addresses = tuple(f"{name}:1" for name in names)
        coordinators = [f"coordinator-{index}" for index in range(config.local.coordinator_count)]
        cluster = replace(config.cluster, verifiers=addresses)
        cluster = replace(cluster, coordinators=tuple(f"{name}:1" for name in coordinators))
        relay_count = config.model.stage_count * config.local.relays_per_stage
        relay_names = [f"relay-{index}" for index in range(relay_count)]
        cluster = replace(cluster, relays=tuple(f"{name}:1" for name in relay_names))
        self.config = replace(config, cluster=cluster)
        self.world = World(config.training.seed)
        self.workers: list[SimulatedWorker] = []
        """Every identity that was ever started."""
        self._network = ShapedNetwork(self.world)
        self._sampler, self._on_record = sampler, on_record
        self._reported_length = 0
        self.authority = Authority.create(self.world.random.randbytes(SECRET_BYTES))
        self._coordinator: Coordinator | None = None
        self.coordinators = [self._start_node(name, self._run_coordinator) for name in coordinators]
        self._coordinator_machine = self.coordinators[0]
        """It leads first, and gets the operator's requests."""
        self.verifiers = [self._start_node(name, self._run_verifier) for name in names]
        self.relays = [self._start_node(name, self._run_relay) for name in relay_names]
        genesis = create_entry(0, 0, "", Genesis(self.authority.run_id, config.model))
        on_record(genesis.decode_record())
        pause = create_entry(1, 0, genesis.hash, Pause(is_paused=True))
        image = DiskImage(log=LogImage((genesis.data, pause.data)))
        self._coordinator_machine.disk.restore_image(image)
        for stage_index in range(config.model.stage_count):
            for _ in range(config.local.workers_per_stage):
                self.add_worker(stage_index)

    def add_worker(self, stage_index: int) -> None:
        """Start a new identity. It has the link that `stagewise local` draws for its name."""
        config, slot = self.config, len(self.list_workers(stage_index))
        name, local = f"worker-{stage_index}-{slot}", config.local
        pinned_stage = stage_index if local.pin_workers else None
        invitation = create_invitation(self.authority, config.cluster, pinned_stage, name)
        is_alternate = slot < round(local.alternate_kernel_fraction * local.workers_per_stage)
        worker = SimulatedWorker(self._network, name, stage_index, invitation, is_alternate)
        if config.local.emulate_links:
            generator = random.Random(f"{config.training.seed}/{name}")
            worker.link.profile = draw_worker_link(config.local, generator)
        worker.machine.start_process()
        self.workers.append(worker)

    def list_workers(self, stage_index: int) -> list[SimulatedWorker]:
        return [worker for worker in self.workers if worker.record.stage_index == stage_index]

    async def get_status(self) -> RunStatus | None:
        process = self._coordinator_machine.process
        if process is None or self._coordinator is None:
            return None
        return process.context.copy().run(self._coordinator.get_status)

    def read_blob(self, blob_id: BlobId) -> bytes:
        path = get_blob_path(blob_id)
        return next(item.disk.files[path] for item in self.verifiers if path in item.disk.files)

    async def call_coordinator(self, request: Message) -> None:
        """Send an operator's request, or raise `RequestError`."""
        host = FakeHost(self._coordinator_machine, Process("operator"))
        peers = Peers(host, self.config.cluster)
        try:
            await peers.call(
                "coordinator-0",
                request,
                Applied if isinstance(request, ChangeSettings | RequestRollback) else Done,
            )
        finally:
            peers.close()

    def shut_down(self) -> None:
        workers = [worker.machine for worker in self.workers]
        machines = [*self.coordinators, *self.verifiers, *self.relays, *workers]
        self.world.loop.shut_down([machine.process for machine in machines if machine.process])

    def _start_node(self, name: str, run_node: Callable) -> Machine:
        machine = Machine(self._network, name, True, run_node)
        machine.disk.latency_seconds = machine.compute_seconds = OPERATION_SECONDS
        machine.start_process()
        return machine

    async def _run_coordinator(self, host: FakeHost) -> None:
        name = host.process.name
        coordinator = Coordinator(host, self.config, name, self._sampler, host.local_log)
        if name == self._coordinator_machine.name:
            self._coordinator = coordinator

        def report_record(record: Record) -> None:
            if coordinator.ledger_length > self._reported_length:  # A standby repeats records.
                self._reported_length = coordinator.ledger_length
                self._on_record(record)

        await coordinator.run(on_record=report_record)

    async def _run_verifier(self, host: FakeHost) -> None:
        credentials = self.authority.issue_credentials(
            host.process.name, self.config.model.stage_count
        )
        await run_verifier(host, self.config, host.process.name, credentials, host.local_log)

    async def _run_relay(self, host: FakeHost) -> None:
        await run_relay(host, self.config, host.process.name)
