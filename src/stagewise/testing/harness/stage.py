"""One stage of the harness: what its verifier does in an attempt, without time or a network.

The methods take and return plain values, so that a stage can also run in a child process.
"""

import dataclasses
import functools
import itertools
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.protocol.records import Conviction
from stagewise.testing.attack import AttackSpec
from stagewise.testing.harness.products import find_product_violations
from stagewise.testing.harness.report import WorkerRecord
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.harness.shadows import ShadowShares
from stagewise.testing.harness.tasks import Task, TaskRunner, Upload, get_rows, select_undelivered
from stagewise.testing.harness.workers import WorkerPool
from stagewise.training.state import apply_gradient, create_initial_state
from stagewise.verification.agreement import do_results_agree
from stagewise.verification.context import AttemptContext
from stagewise.verification.opinions import Opinion, form_opinion
from stagewise.verification.uploads_products import PRODUCT_MICROBATCH_COUNT

DetectorFactory = Callable[[StageLayout, RunConfig, bytes, bytes | None], Any]


@dataclasses.dataclass
class HandOffs:
    """The results of one stage in one direction."""

    microbatches: list[int]
    tensors: np.ndarray | None
    victim_microbatches: set[int]


@dataclasses.dataclass
class Verdicts:
    """The result of a seal or of a reduce round."""

    passed: set[int]
    flags: dict[int, int]
    """By microbatch, the worker whose result failed a check."""
    attacked: set[int]
    """Ground truth: the microbatches that an attacker processed at this stage."""
    convictions: list[Conviction]
    squared_norm: float = 0.0
    loss_sum: float = 0.0


class SimulatedStage:
    """The state, the detector and the workers of one stage."""

    def __init__(
        self,
        config: RunConfig,
        scenario: Scenario,
        stage_index: int,
        create_detector: DetectorFactory,
    ) -> None:
        self._config, self._scenario, self._create_detector = config, scenario, create_detector
        self._layout = create_layout(config.model, stage_index)
        self._codecs = StageCodecs(self._layout, config.compression)
        self._state = create_initial_state(self._layout, config)
        self._pool = WorkerPool(self._layout, config, scenario, self._codecs)
        self._secret = self._pool.generator.bytes(32)
        self._detector = create_detector(self._layout, config, self._secret, None)
        self._records: dict[int, WorkerRecord] = {}
        self._shadows = ShadowShares(self._pool)

    def add_attacker(self, slot: int, spec: AttackSpec) -> None:
        self._pool.add_attacker(slot, spec)

    def begin_attempt(
        self, attempt_number: int, sample_ids: list[int], samples: np.ndarray
    ) -> None:
        state, interval = self._state, self._scenario.restart_interval
        if interval and (attempt_number + self._layout.stage_index + 1) % interval == 0:
            encoded = self._detector.encode_state()
            self._detector = self._create_detector(
                self._layout, self._config, self._secret, encoded
            )
            self._shadows = ShadowShares(self._pool)
            self._pool.forget_reliabilities()
        self._attempt_number = attempt_number
        self._pool.begin_attempt(state.version, attempt_number, state.replica)
        worker_ids = list(self._pool.enrolled)
        inspector = self._detector.begin_attempt(
            AttemptContext(
                attempt_number,
                state.version,
                sample_ids,
                worker_ids,
                state.replica,
                state.second_moment,
            )
        )
        self._pool.refine_codecs(self._detector.get_rejection_count)
        self._runner = TaskRunner(
            self._layout, self._codecs, self._pool, inspector, torch.from_numpy(samples)
        )
        self._originals: dict[int, Task] = {}
        self._tasks: dict[int, Task] = {}
        """By microbatch, the task whose worker uploads it. It differs after a redo."""
        self._uploads: list[Upload] = []
        self._lost_microbatches: set[int] = set()
        self._results: dict[bool, Tensor] = {}
        """By microbatch index, the outputs (key True) and the input gradients (key False)."""
        self._microbatch_count = len(sample_ids)

    def run_forward(self, hand_offs: HandOffs, untainted: set[int]) -> HandOffs:
        if hand_offs.tensors is not None:
            self._runner.inputs[hand_offs.microbatches] = torch.from_numpy(hand_offs.tensors)
        self._runner.victim_microbatches = hand_offs.victim_microbatches
        microbatches = [index for index in hand_offs.microbatches if index in untainted]
        for tasks, outputs in self._assign_forward(microbatches):
            self._store_results(True, tasks, outputs)
            self._tasks.update((task.microbatch, task) for task in tasks)
        self._originals = dict(self._tasks)
        tasks = list(self._tasks.values())
        victim = next((worker for worker in self._pool.active if worker.attacker is None), None)
        victim_microbatches = {task.microbatch for task in tasks if task.worker is victim}
        return self._create_hand_offs(tasks, not self._layout.is_last, True, victim_microbatches)

    def run_backward(self, hand_offs: HandOffs, untainted: set[int]) -> HandOffs:
        if self._runner.output_gradients is not None and hand_offs.tensors is not None:
            gradients = torch.from_numpy(hand_offs.tensors)
            self._runner.output_gradients[hand_offs.microbatches] = gradients
        pending = [self._tasks[index] for index in hand_offs.microbatches if index in untainted]
        delivered = []
        while pending:
            tasks, gradients = self._runner.run_backward(pending)
            self._store_results(False, tasks, gradients)
            delivered += tasks
            pending = self._redo_forward(select_undelivered(pending, tasks))
        return self._create_hand_offs(delivered, not self._layout.is_first, False, set())

    def observe_results(self) -> None:
        self._runner.observe_results()

    def seal_forward(self, untainted: set[int]) -> Verdicts:
        tasks = [self._originals[index] for index in sorted(untainted & self._originals.keys())]
        flagged = self._detector.seal_forward([task.forward for task in tasks])
        return self._create_verdicts(tasks, flagged)

    def seal_backward(self, untainted: set[int]) -> Verdicts:
        tasks = [self._tasks[index] for index in sorted(untainted & self._tasks.keys())]
        tasks = [task for task in tasks if task.backward is not None]
        flagged = self._detector.seal_backward([task.backward for task in tasks])
        verdicts = self._create_verdicts(tasks, flagged)
        self._settle_disputes(verdicts.passed)
        return verdicts

    def evict_workers(self, convictions: list[Conviction]) -> set[int]:
        """Return the microbatches of this attempt that the evicted workers touched."""
        for conviction in convictions:
            record = self._get_record(conviction.worker_id)
            record.evidence = conviction.evidence
            record.evicted_step = self._state.version
            record.evicted_attempt = self._attempt_number
            self._pool.evict_worker(conviction.worker_id)
            self._detector.forget_worker(conviction.worker_id)
        return {
            task.microbatch
            for task in (*self._originals.values(), *self._tasks.values())
            if task.worker.worker_id not in self._pool.enrolled
        }

    def reduce_gradients(self, admitted: set[int]) -> Verdicts:
        """Collect, check and sum the uploads of exactly `admitted`."""
        self._uploads = [
            upload
            for upload in self._uploads
            if all(task.microbatch in admitted for task in upload.tasks)
        ]
        covered = {task.microbatch for upload in self._uploads for task in upload.tasks}
        pending = [self._tasks[microbatch] for microbatch in sorted(admitted - covered)]
        while pending:
            uploads = self._runner.run_uploads(pending, self._detector.get_upload_seed)
            self._uploads += uploads
            delivered = (task for upload in uploads for task in upload.tasks)
            pending = self._redo_share(select_undelivered(pending, delivered))
        verdicts = self._detector.seal_uploads([upload.observation for upload in self._uploads])
        flagged = self._lost_microbatches & admitted
        self._gradient_sum = torch.zeros(self._layout.parameter_count)
        for upload, verdict in zip(self._uploads, verdicts, strict=True):
            if verdict.is_accepted:
                self._gradient_sum += self._clip_gradient(upload.gradient, verdict.scales)
            else:
                flagged.update(task.microbatch for task in upload.tasks)
                upload.worker.reliability.record_suspicion()
                if upload.observation.is_refuted:
                    self._check_refuted_share(upload.tasks)
        tasks = [task for upload in self._uploads for task in upload.tasks]
        result = self._create_verdicts(tasks, flagged)
        result.squared_norm = self._gradient_sum.double().square().sum().item()
        if self._layout.is_last:
            result.loss_sum = self._results[True][sorted(admitted)].mean(dim=1).sum().item()
        return result

    def commit_step(self, admitted: set[int], gradient_norm: float, config: RunConfig) -> None:
        mean_gradient = self._gradient_sum / len(admitted)
        update = apply_gradient(self._state, self._layout, config, mean_gradient, gradient_norm)
        for upload in self._uploads:
            record = self._get_record(upload.worker.worker_id)
            record.committed_count += len(upload.tasks)
            record.corrupted_upload_count += upload.is_corrupted
        for task in {*self._originals.values(), *self._tasks.values()}:
            if task.microbatch in admitted and task.is_corrupted:
                self._get_record(task.worker.worker_id).corrupted_microbatch_count += 1
        self._state = update.state

    def end_attempt(self, clean: set[int]) -> tuple[str, float]:
        """Run the shadow work and update the baselines. Return the peak honest evidence."""
        self._shadows.run_shares(
            self._detector, self._runner.inspector, self._state.replica, self._attempt_number
        )
        self._shadows.judge_shares(self._detector, self._attempt_number)
        self._shadows.set_sources(self._runner, sorted(clean))
        self._detector.end_attempt(clean)
        return max(
            (
                evidence
                for worker_id, evidence in self._detector.get_peak_evidence().items()
                if worker_id in self._pool.enrolled and not self._pool.enrolled[worker_id].attacker
            ),
            key=lambda evidence: evidence[1],
            default=("", 0.0),
        )

    def get_weights(self) -> np.ndarray:
        return self._state.weights.numpy()

    def get_worker_records(self) -> list[WorkerRecord]:
        for worker in self._pool.identities:
            record = self._get_record(worker.worker_id)
            record.attack = None if worker.attacker is None else str(worker.attacker.spec)
            record.first_attack_step, record.first_attack_attempt = (
                worker.first_attack or (None,) * 2
            )
        return list(self._records.values())

    def _settle_disputes(self, microbatches: set[int]) -> None:
        @functools.cache  # Honest workers share two executors, and would repeat the same work.
        def request_opinion(
            executor: StageExecutor, index: int, is_forward: bool
        ) -> Opinion | None:
            repeated = self._runner.repeat_task(executor, self._state.replica, index, is_forward)
            result = self._results[is_forward][index]
            return None if repeated is None else form_opinion(result, repeated)

        capacities = {worker.worker_id: worker.capacity for worker in self._pool.active}
        for dispute in self._detector.open_disputes(microbatches, capacities):
            while requests := dispute.create_requests():
                for reviewer_id, index in requests:
                    executor = self._pool.enrolled[reviewer_id].executor
                    opinion = request_opinion(executor, index, dispute.is_forward)
                    dispute.add_opinion(reviewer_id, index, opinion)
                    self._get_record(reviewer_id).second_opinion_count += 1
            ruling = self._detector.settle_dispute(dispute)
            self._lost_microbatches.update(ruling.dropped)
            if ruling.needs_backoff:
                reliability = self._pool.enrolled[dispute.worker_id].reliability
                reliability.record_failure(self._attempt_number)

    def _check_refuted_share(self, tasks: list[Task]) -> None:
        generator = self._pool.generator
        own = [task for task in tasks if self._originals[task.microbatch] is task]
        if share := [
            own[index] for index in generator.permutation(len(own))[:PRODUCT_MICROBATCH_COUNT]
        ]:
            check = self._detector.create_product_check(int(generator.integers(1 << 31)))
            results = (self._results[is_forward][get_rows(share)] for is_forward in (True, False))
            violations = find_product_violations(
                check, self._runner, self._state.replica, share, *results
            )
            self._detector.judge_products(share[0].worker.worker_id, violations or [])

    def _assign_forward(self, microbatches: list[int]) -> Iterable[tuple[list[Task], Tensor]]:
        """Draw workers for the microbatches until each is delivered or no worker is left."""
        while microbatches and self._pool.active:
            workers = self._pool.draw_workers(len(microbatches))
            tasks = self._runner.create_tasks(microbatches, workers)
            delivered, outputs = self._runner.run_forward(tasks)
            yield delivered, outputs
            microbatches = [task.microbatch for task in select_undelivered(tasks, delivered)]

    def _redo_forward(self, undelivered: list[Task]) -> list[Task]:
        """Return new tasks whose outputs agree with the first worker's. The rest are dropped."""
        redone = []
        for tasks, outputs in self._assign_forward([task.microbatch for task in undelivered]):
            redone += self._select_agreeing(True, tasks, outputs)
        self._tasks.update((task.microbatch, task) for task in redone)
        return redone

    def _redo_share(self, undelivered: list[Task]) -> list[Task]:
        redone = []
        while pending := self._redo_forward(undelivered):
            tasks, gradients = self._runner.run_backward(pending)
            redone += self._select_agreeing(False, tasks, gradients)
            undelivered = select_undelivered(pending, tasks)
        return redone

    def _select_agreeing(self, is_forward: bool, tasks: list[Task], results: Tensor) -> list[Task]:
        if not results.numel():
            return tasks
        agreements = do_results_agree(self._results[is_forward][get_rows(tasks)], results)
        for task in itertools.compress(tasks, (~agreements).tolist()):
            task.worker.reliability.record_suspicion()
            self._originals[task.microbatch].worker.reliability.record_suspicion()
        return list(itertools.compress(tasks, agreements.tolist()))

    def _store_results(self, is_forward: bool, tasks: list[Task], results: Tensor) -> None:
        if tasks:
            if is_forward not in self._results:
                self._results[is_forward] = torch.empty(self._microbatch_count, *results.shape[1:])
            self._results[is_forward][get_rows(tasks)] = results

    def _create_hand_offs(
        self, tasks: list[Task], has_tensors: bool, is_forward: bool, victim_microbatches: set[int]
    ) -> HandOffs:
        rows = get_rows(tasks)
        tensors = self._results[is_forward][rows].numpy() if tasks and has_tensors else None
        return HandOffs(rows.tolist(), tensors, victim_microbatches)

    def _create_verdicts(self, tasks: list[Task], flagged: set[int]) -> Verdicts:
        return Verdicts(
            passed={task.microbatch for task in tasks} - flagged,
            flags={
                task.microbatch: task.worker.worker_id
                for task in tasks
                if task.microbatch in flagged
            },
            attacked={task.microbatch for task in tasks if task.worker.attacker is not None},
            convictions=self._detector.get_convictions(),
        )

    def _clip_gradient(self, gradient: Tensor, scales: dict[str, float]) -> Tensor:
        if scales:
            gradient = gradient.clone()
            tensors = self._layout.split(gradient)
            for name, scale in scales.items():
                tensors[name].mul_(scale)
        return gradient

    def _get_record(self, worker_id: int) -> WorkerRecord:
        if worker_id not in self._records:
            self._records[worker_id] = WorkerRecord(worker_id, self._layout.stage_index)
        return self._records[worker_id]
