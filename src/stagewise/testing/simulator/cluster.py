"""The production coordinators, verifiers and workers of one scenario, on fake machines."""

import asyncio
import contextlib
import functools
from collections import Counter, deque
from collections.abc import Callable

from stagewise.adversaries.attacker import Attacker
from stagewise.adversaries.engine import AttackingEngine
from stagewise.adversaries.exchange import Exchange
from stagewise.adversaries.executor import AttackingExecutor
from stagewise.adversaries.specification import AttackSpec
from stagewise.coordinator.node import Coordinator
from stagewise.data.sampler import Sampler
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.records import Genesis, Record
from stagewise.protocol.status import (
    Applied,
    EvictWorker,
    GetStatus,
    RemoveVerifiers,
    RunStatus,
    SetPinned,
)
from stagewise.relay.node import run_relay
from stagewise.storage.chain import CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import create_entry, decode_checked, parse_entries
from stagewise.storage.errors import LogDamagedError
from stagewise.testing.history.events import Event, EvictionRequested
from stagewise.testing.history.recorder import MessageRecorder, TrueResultRecorder
from stagewise.testing.simulator.disk import DiskImage, LogImage
from stagewise.testing.simulator.etcd import FakeEtcd, FakeSharedLog
from stagewise.testing.simulator.loop import Process
from stagewise.testing.simulator.machine import FakeHost, Machine
from stagewise.testing.simulator.network import FakeNetwork
from stagewise.testing.simulator.scenario import Scenario
from stagewise.transport.authority import Authority
from stagewise.transport.identity import SECRET_BYTES, Credentials, WorkerKey
from stagewise.transport.invitation import Invitation, create_invitation
from stagewise.transport.peers import Peers, get_node_addresses, parse_address
from stagewise.verifier.node import run_verifier
from stagewise.worker.engine import Engine
from stagewise.worker.errors import EvictedError, WorkerError
from stagewise.worker.node import run_worker

_REJOIN_SECONDS = 3.0
_REPLY_TYPES: dict[type[Message], type[Message]] = {
    EvictWorker: Done,
    RemoveVerifiers: Done,
    SetPinned: Done,
    GetStatus: RunStatus,
}


class Cluster:
    """A worker has the name of its machine, and an invitation whose ID is that name."""

    def __init__(self, network: FakeNetwork, scenario: Scenario, sampler: Sampler) -> None:
        self.network = network
        self.config = config = scenario.config
        self.on_record: Callable[[int, Record], None] = lambda index, record: None
        """Called whenever a live coordinator reports or stores a record as confirmed."""
        self.etcd = FakeEtcd(network) if config.cluster.etcd_endpoints else None
        self.attacks: dict[str, AttackSpec] = {}
        self.events: list[Event] = []
        self._sampler = sampler
        self._exchange = Exchange({})
        authority = Authority.create(network.world.random.randbytes(SECRET_BYTES))
        self.authorities = [authority]
        self.generations = Counter[str]()
        """The index into `authorities` of each trusted node and the operator at its next start."""
        self._stored_entries: dict[bytes, int] = {}
        self._nodes: dict[str, Coordinator] = {}
        self.coordinators = [
            Machine(network, f"coordinator-{index}", True, self._run_coordinator)
            for index in range(len(config.cluster.coordinators))
        ]
        self.verifiers = [
            Machine(network, f"verifier-{index}", True, self._run_verifier)
            for index in range(len(config.cluster.verifiers))
        ]
        self.relays = [
            Machine(network, f"relay-{index}", True, self._run_relay)
            for index in range(len(config.cluster.relays))
        ]
        self.stage_workers = [
            [
                self._create_worker(scenario, index, slot)
                for slot in range(scenario.workers_per_stage)
            ]
            for index in range(config.model.stage_count)
        ]
        self.trusted_machines = [*self.coordinators, *self.verifiers]
        addresses = get_node_addresses(config.cluster)
        self.hosts = {name: parse_address(address)[0] for name, address in addresses.items()}
        """By trusted node. Nodes with one host have separate fake disks, which count as one."""
        self.file_configs = {machine.name: config for machine in self.trusted_machines}
        """The run file that each node reads at its next start."""
        self.removed_machines: list[Machine] = []
        """Former verifiers. They are in no other list."""
        self._operator_request: Message | None = None
        self.confirmed_requests: list[Message] = []
        """The operator's requests that a coordinator has answered without an error."""
        self.workers = [machine for machines in self.stage_workers for machine in machines]
        self.machines = [*self.trusted_machines, *self.relays, *self.workers]
        self.operator = Machine(
            network, "operator", True, functools.partial(self._run_operator, scenario)
        )
        genesis = create_entry(0, 0, "", Genesis(authority.run_id, config.model))
        self.coordinators[0].disk.restore_image(DiskImage(log=LogImage((genesis.data,))))

    def get_statuses(self) -> list[RunStatus]:
        """Return what each running coordinator would tell the operator."""
        statuses = [
            machine.process.context.copy().run(self._nodes[machine.name].get_status)
            for machine in self.coordinators
            if machine.process is not None and machine.name in self._nodes
        ]
        return [status for status in statuses if status is not None]

    def add_worker(self, scenario: Scenario, stage_index: int) -> Machine:
        """Start an honest worker with a new invitation."""
        machine = self._create_worker(scenario, stage_index, len(self.stage_workers[stage_index]))
        for machines in (self.stage_workers[stage_index], self.workers, self.machines):
            machines.append(machine)
        machine.start_process()
        return machine

    def start_operator(self, request: Message | None = None) -> None:
        self._operator_request = request
        self.operator.kill_process()
        self.operator.start_process()

    async def _run_coordinator(self, host: FakeHost) -> None:
        def report_record(record: Record) -> None:
            if host.process.is_alive:
                self.on_record(node.ledger_length - 1, record)

        def report_stored_records(label: str, image: LogImage) -> None:
            """A stored confirmation is visible to `status`, even if the node never reports it."""
            if label == CONFIRMED_LENGTH_KEY:
                length = decode_checked(image.metadata[label], int, label)
                for index, data in enumerate(image.entries[:length]):
                    if data in self._stored_entries:
                        continue
                    try:
                        record = parse_entries(index, [data])[0].decode_record()
                    except LogDamagedError:
                        if index not in self._stored_entries.values():
                            return  # No reader gets the records after a gap.
                    else:
                        self._stored_entries[data] = index
                        self.on_record(index, record)

        self._install_credentials(host)
        host.local_log.on_write = report_stored_records
        name = host.process.name
        shared_log = FakeSharedLog(self.etcd, host.process) if self.etcd else None
        node = Coordinator(
            host, self.file_configs[name], name, self._sampler, host.local_log, shared_log
        )
        self._nodes[name] = node
        await node.run(on_record=report_record)

    async def _run_verifier(self, host: FakeHost) -> None:
        self._record_messages(host.process)
        credentials = self._install_credentials(host)
        await run_verifier(
            host,
            self.file_configs[host.process.name],
            host.process.name,
            credentials,
            host.local_log,
        )

    async def _run_relay(self, host: FakeHost) -> None:
        self._install_credentials(host)
        await run_relay(host, self.config, host.process.name)

    def _install_credentials(self, host: FakeHost) -> Credentials:
        authorities = self.authorities[self.generations[host.process.name] :: -1]
        host.network.authorities = tuple(authority.certificate for authority in authorities)
        return authorities[0].issue_credentials(host.process.name, self.config.model.stage_count)

    def _record_messages(self, process: Process) -> None:
        recorder = MessageRecorder(process.name, self.events.append)
        self.network.observers[process] = recorder.record_message

    async def _run_operator(self, scenario: Scenario, host: FakeHost) -> None:
        """Send one request to every coordinator. By default, it evicts the banned worker."""

        async def call_coordinator(coordinator: Machine, request: Message) -> None:
            reply_type = _REPLY_TYPES.get(type(request), Applied)
            with contextlib.suppress(ConnectionError, RequestError):
                await peers.call(coordinator.name, request, reply_type)
                self.confirmed_requests.append(request)

        self._install_credentials(host)
        peers = Peers(host, self.config.cluster)
        if request := self._operator_request or self._create_eviction_request(scenario):
            await asyncio.gather(*(call_coordinator(item, request) for item in self.coordinators))

    def _create_eviction_request(self, scenario: Scenario) -> EvictWorker | None:
        slot = scenario.operator_eviction_slot
        for worker in (item for status in self.get_statuses() for item in status.workers):
            if slot is not None and worker.name == _format_worker_name(*slot):
                self.events.append(EvictionRequested(worker.worker_id, node=self.operator.name))
                return EvictWorker(worker.worker_id, "banned")
        return None

    def _create_worker(self, scenario: Scenario, stage_index: int, slot: int) -> Machine:
        name, attack = (
            _format_worker_name(stage_index, slot),
            scenario.attacks.get((stage_index, slot)),
        )
        pinned_stage = stage_index if self.config.local.pin_workers or attack else None
        invitation = create_invitation(
            self.authorities[-1], self.config.cluster, pinned_stage, name
        )
        key = WorkerKey(self.network.world.random.randbytes(SECRET_BYTES))
        receipts = deque([b""], maxlen=1)
        if attack is not None:
            self.attacks[name] = attack

        async def run_node(host: FakeHost) -> None:
            self._record_messages(host.process)
            host.network.trust_authority(invitation.authority_certificate)
            observer = TrueResultRecorder(name, self.events.append)
            await _run_worker(attack, observer, self._exchange, invitation, key, receipts, host)

        return Machine(self.network, name, False, run_node)


def _format_worker_name(stage_index: int, slot: int) -> str:
    return f"worker-{stage_index}-{slot}"


async def _run_worker(
    attack: AttackSpec | None,
    observer: TrueResultRecorder,
    exchange: Exchange,
    invitation: Invitation,
    key: WorkerKey,
    receipts: deque[bytes],
    host: FakeHost,
) -> None:
    """Work, and after an eviction keep trying to return with the old key and with new ones."""

    def create_executor(layout: StageLayout) -> StageExecutor:
        if attack is None:
            return StageExecutor(layout)
        attacker = Attacker(observer)
        attacker.start_attack(attack, host.random.getrandbits(31), exchange)
        return AttackingExecutor(layout, attacker)

    run_with_key = functools.partial(
        run_worker,
        host,
        invitation,
        create_executor=create_executor,
        name=host.process.name,
        engine_class=AttackingEngine if attack else Engine,
    )
    while True:
        with contextlib.suppress(EvictedError):
            await run_with_key(key, receipt=receipts[0], on_receipt=receipts.append)
        new_key = WorkerKey(host.random.randbytes(SECRET_BYTES))
        with contextlib.suppress(WorkerError):
            await run_with_key(new_key)
        await asyncio.sleep(_REJOIN_SECONDS)
