"""One worker identity of a harness run: its machine, its adversary and what it altered."""

import collections
import contextlib
import dataclasses
import functools
import itertools
from collections.abc import Container, Sequence

from torch import Tensor

from stagewise.adversaries.attacker import Attacker, AttackObserver
from stagewise.adversaries.engine import AttackingEngine
from stagewise.adversaries.exchange import Exchange
from stagewise.adversaries.executor import AttackingExecutor
from stagewise.adversaries.specification import AttackSpec
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Admission, Forward, StrikeNotice
from stagewise.testing.harness.network import ShapedNetwork
from stagewise.testing.harness.report import WorkerRecord
from stagewise.testing.simulator.machine import FakeHost, Machine
from stagewise.transport.identity import SECRET_BYTES, WorkerKey
from stagewise.transport.invitation import Invitation
from stagewise.worker.errors import EvictedError
from stagewise.worker.node import run_worker


@dataclasses.dataclass
class _AttemptLog:
    """What a worker was asked in one attempt, and what it forged. Keys are microbatch indices."""

    forward_keys: set[int] = dataclasses.field(default_factory=set)
    forged_keys: dict[str, set[int]] = dataclasses.field(
        default_factory=lambda: collections.defaultdict(set)
    )
    """By target."""
    forged_shares: dict[frozenset[int], bytes] = dataclasses.field(default_factory=dict)
    """The digest of the true upload of each."""


class SimulatedWorker(AttackObserver):
    """Runs the production worker node. Its name is also that of its machine."""

    def __init__(
        self,
        network: ShapedNetwork,
        name: str,
        stage_index: int,
        invitation: Invitation,
        uses_reference_backend: bool,
    ) -> None:
        self.record = WorkerRecord(name, stage_index)
        self.machine = Machine(network, name, False, self._run_node)
        self.link = network.get_link(name)
        self.link.on_request = self._log_request
        self.attacker = Attacker(self, functools.partial(network.delay_uplink, name))
        self.victim: SimulatedWorker | None = None
        self._has_attacked = False
        self._uses_reference_backend = uses_reference_backend
        self._logs: dict[int, _AttemptLog] = collections.defaultdict(_AttemptLog)
        self._random, self._invitation = network.world.random, invitation
        self._key = WorkerKey(self._random.randbytes(SECRET_BYTES))

    @property
    def is_honest_and_running(self) -> bool:
        return self.record.attack is None and self.machine.process is not None

    def start_attack(self, spec: AttackSpec, shared_tensors: dict[str, Tensor]) -> None:
        """Turn hostile, with the same identity, connection and history."""
        self.record.attack = str(spec)
        self.attacker.start_attack(spec, self._random.getrandbits(31), Exchange(shared_tensors))

    def alter_results(self, spec: AttackSpec) -> None:
        """Start a device fault. It alters every computation, but the program stays honest."""
        if self.record.attack is None:
            self.attacker.start_attack(spec, self._random.getrandbits(31), is_fault=True)

    def restore_results(self) -> None:
        if self.record.attack is None:
            self.attacker.end_attack()

    def record_attack(self, attempt: AttemptId) -> None:
        self._has_attacked, record = True, self.record
        first_number = record.first_attack_attempt
        if record.attack is not None and (first_number is None or attempt.number < first_number):
            record.first_attack_step, record.first_attack_attempt = attempt.step, attempt.number

    def record_results(
        self,
        attempt_number: int,
        target: str,
        keys: Sequence[int],
        are_forged: Sequence[bool],
        true_digests: Sequence[bytes],
    ) -> None:
        log = self._logs[attempt_number]
        if target != "weight_gradient":
            log.forged_keys[target].update(itertools.compress(keys, are_forged))
        elif any(are_forged):
            [log.forged_shares[frozenset(keys)]] = true_digests
        else:
            log.forged_shares.pop(frozenset(keys), None)

    def is_victim_work(self, attempt_number: int, key: int) -> bool:
        return self.victim is None or key in self.victim._logs[attempt_number].forward_keys

    def count_corruption(
        self, attempt_number: int, routes: dict[int, list[str]], summed_digests: Container[bytes]
    ) -> None:
        """Add what the worker forged in a committed attempt to `record`.

        `routes` names the workers of this stage for each microbatch that this one contributed to.
        The first of them sent the output, and the last one the weight gradient. Auditors may
        have replaced its bytes, so a forged upload counts unless the true one was summed.
        """
        log, name = self._logs.pop(attempt_number, _AttemptLog()), self.record.name
        forged = log.forged_keys
        own_outputs = {key for key, names in routes.items() if names[0] == name}
        keys = own_outputs & (forged["activation"] | forged["loss"]) | forged["input_gradient"]
        self.record.corrupted_microbatch_count += len(keys & routes.keys())
        uploaded = {key for key, names in routes.items() if names[-1] == name}
        self.record.corrupted_upload_count += sum(
            share <= uploaded and digest not in summed_digests
            for share, digest in log.forged_shares.items()
        )

    def _log_request(self, request: Message) -> None:
        match request:
            case StrikeNotice() if request.strike_count and not self._has_attacked:
                self.record.false_strike = request.reason
            case Forward():
                self._logs[request.attempt.number].forward_keys.update(request.microbatches)

    def _follow_admission(self, admission: Admission) -> None:
        """The coordinator draws and changes the stage of a worker that is not pinned."""
        attacker, has_moved = self.attacker, admission.stage_index != self.record.stage_index
        self.record.stage_index = admission.stage_index
        if has_moved and attacker.is_hostile and attacker.spec is not None:
            attacker.start_attack(attacker.spec, self._random.getrandbits(31), attacker.exchange)

    async def _run_node(self, host: FakeHost) -> None:
        with contextlib.suppress(EvictedError):
            await run_worker(
                host,
                self._invitation,
                self._key,
                lambda layout: AttackingExecutor(
                    layout, self.attacker, self._uses_reference_backend
                ),
                name=self.record.name,
                on_admission=self._follow_admission,
                engine_class=AttackingEngine,
            )
