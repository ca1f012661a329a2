"""One worker identity of a harness run: its machine, its executor and what it altered."""

import collections
import contextlib
import dataclasses
import functools
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

from stagewise.codecs.rotation import BlockRotation
from stagewise.codecs.stage import StageCodecs
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Message
from stagewise.protocol.worker import Admission, Backward, Forward, SelfTest, Upload
from stagewise.testing.adversaries.exchange import Exchange
from stagewise.testing.attack import OPERANDS, AttackSpec
from stagewise.testing.attack_executor import AttackingExecutor, AttackObserver
from stagewise.testing.harness.network import ShapedNetwork
from stagewise.testing.harness.report import WorkerRecord
from stagewise.testing.simulator.machine import FakeHost, Machine
from stagewise.transport.identity import SECRET_BYTES, WorkerKey
from stagewise.transport.invitation import Invitation
from stagewise.worker.errors import EvictedError
from stagewise.worker.node import run_worker


@dataclasses.dataclass
class _AttemptLog:
    """What a worker was asked in one attempt, and what it altered. Keys are microbatch indices."""

    altered_keys: dict[str, set[int]] = dataclasses.field(
        default_factory=lambda: collections.defaultdict(set)
    )
    """By the name of the operand or hand-off."""
    forged_shares: set[frozenset[int]] = dataclasses.field(default_factory=set)
    forward_keys: set[int] = dataclasses.field(default_factory=set)
    backward_keys: set[int] = dataclasses.field(default_factory=set)
    uploads: dict[frozenset[int], Upload] = dataclasses.field(default_factory=dict)


class SimulatedWorker(AttackObserver):
    """Runs the production worker node. Its name is also that of its machine."""

    def __init__(
        self,
        network: ShapedNetwork,
        name: str,
        codecs: StageCodecs,
        invitation: Invitation,
        uses_reference_backend: bool,
    ) -> None:
        self.record = WorkerRecord(name, codecs.layout.stage_index)
        self.machine = Machine(network, name, False, self._run_node)
        self.link = network.get_link(name)
        self.link.on_request = self._log_request
        self._has_altered_values = False
        self._honest_executor = StageExecutor(codecs.layout, "cpu", uses_reference_backend)
        self.executor = self._honest_executor
        """Creates the executors of later attempts and audits."""
        self._uses_reference_backend = uses_reference_backend
        self._attack: tuple[AttackSpec, Exchange] | None = None
        self.victim: SimulatedWorker | None = None
        self._logs: dict[int, _AttemptLog] = collections.defaultdict(_AttemptLog)
        self._network, self._codecs, self._invitation = network, codecs, invitation
        self._key = WorkerKey(network.world.random.randbytes(SECRET_BYTES))

    @property
    def is_honest_and_running(self) -> bool:
        return self.record.attack is None and self.machine.process is not None

    def start_attack(self, spec: AttackSpec, shared_tensors: dict[str, Tensor]) -> None:
        """Turn hostile, with the same identity, connection and history."""
        self.record.attack = str(spec)
        self._attack = spec, Exchange(shared_tensors)
        self.alter_results(*self._attack)

    def alter_results(self, spec: AttackSpec, exchange: Exchange | None = None) -> None:
        layout, seed = self.executor.layout, self._network.world.random.getrandbits(31)
        sleep = functools.partial(self._network.delay_uplink, self.record.name)
        self.executor = AttackingExecutor(
            layout, "cpu", spec, seed, self._record_attack, sleep, exchange, self
        )

    def restore_results(self) -> None:
        if self.record.attack is None:
            self.executor = self._honest_executor

    def record_rows(self, attempt_number: int, name: str, keys: Sequence[int]) -> None:
        self._logs[attempt_number].altered_keys[name].update(keys)

    def record_upload(self, attempt_number: int, keys: Sequence[int], is_forged: bool) -> None:
        shares = self._logs[attempt_number].forged_shares
        (shares.add if is_forged else shares.discard)(frozenset(keys))

    def is_victim_work(self, attempt_number: int, key: int) -> bool:
        return self.victim is None or key in self.victim._logs[attempt_number].forward_keys

    def get_upload_rotation(self, attempt_number: int, keys: Sequence[int]) -> BlockRotation | None:
        if (request := self._logs[attempt_number].uploads.get(frozenset(keys))) is None:
            return None
        block_size = self._codecs.get_gradient_codec(request.codec).block_size
        return BlockRotation(block_size, request.seed, torch.device("cpu"))

    def count_corruption(self, attempt_number: int, routes: dict[int, list[str]]) -> None:
        """Add what the worker altered in a committed attempt to `record`.

        `routes` names the workers of this stage for each microbatch that this one contributed to.
        The first of them sent the output, and the last one the weight gradient.
        """
        log, name = self._logs.pop(attempt_number, _AttemptLog()), self.record.name
        altered = log.altered_keys
        own_outputs = {key for key, names in routes.items() if names[0] == name}
        keys = own_outputs & (altered["activation"] | altered["loss"])
        keys |= altered["input_gradient"] & log.backward_keys
        keys.update(*(altered[operand] for operand in OPERANDS))
        self.record.corrupted_microbatch_count += len(keys & routes.keys())
        uploaded = {key for key, names in routes.items() if names[-1] == name}
        self.record.corrupted_upload_count += sum(share <= uploaded for share in log.forged_shares)

    def _log_request(self, request: Message) -> None:
        match request:
            case SelfTest() if not self._has_altered_values:
                self.record.false_strike = request.reason
            case Forward():
                self._logs[request.attempt.number].forward_keys.update(request.microbatches)
            case Backward():
                self._logs[request.attempt.number].backward_keys.update(request.microbatches)
            case Upload():
                uploads = self._logs[request.attempt.number].uploads
                uploads[frozenset(request.microbatches)] = request

    def _record_attack(self) -> None:
        self._has_altered_values = True
        first_number = self.record.first_attack_attempt
        is_oldest = first_number is None or self.executor.attempt_number < first_number
        if self.record.attack is not None and is_oldest:
            self.record.first_attack_step = self.executor.step
            self.record.first_attack_attempt = self.executor.attempt_number

    def _follow_admission(self, admission: Admission) -> None:
        """The coordinator draws and changes the stage of a worker that is not pinned."""
        if admission.stage_index == self.record.stage_index:
            return
        layout = create_layout(admission.model, admission.stage_index)
        self.record.stage_index = admission.stage_index
        self._codecs = StageCodecs(layout, admission.compression)
        self._honest_executor = StageExecutor(layout, "cpu", self._uses_reference_backend)
        self.executor = self._honest_executor
        if self._attack is not None:
            self.alter_results(*self._attack)

    async def _run_node(self, host: FakeHost) -> None:
        with contextlib.suppress(EvictedError):
            await run_worker(
                host,
                self._invitation,
                self._key,
                lambda *_: _ReplaceableExecutor(self),
                name=self.record.name,
                on_admission=self._follow_admission,
            )


class _ReplaceableExecutor(StageExecutor):
    """Follows `SimulatedWorker.executor`, so that an attack can start in a running worker."""

    def __init__(self, worker: SimulatedWorker) -> None:
        super().__init__(worker.executor.layout)
        self._worker = worker

    @property
    def suspends_after_strike(self) -> bool:  # type: ignore[override]
        """A device fault alters the results, but not the program."""
        return self._worker.record.attack is None or self._worker.executor.suspends_after_strike

    def create_sibling(self) -> Any:
        return self._worker.executor.create_sibling()

    def create_reviewer(self) -> StageExecutor:
        return self._worker.executor.create_reviewer()
