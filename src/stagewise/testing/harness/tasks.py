"""Runs the tasks of one stage in one attempt: the workers' arithmetic, the codecs, the gate.

Tasks of workers that share an executor run as one batch, and the inspector sees the results of
all workers as one batch. Every tensor passes through its wire encoding before it is observed.
"""

import dataclasses
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor

from stagewise.codecs.stage import StageCodecs
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.testing.adversaries.base import WithheldResultError
from stagewise.testing.harness.workers import Phase, SimulatedWorker, WorkerPool


@dataclasses.dataclass(eq=False, slots=True)
class Task:
    """One microbatch on one worker."""

    microbatch: int
    worker: SimulatedWorker
    key: int
    forward: Any = None
    """The inspector's observation of the forward pass."""
    backward: Any = None

    @property
    def is_corrupted(self) -> bool:
        attacker = self.worker.attacker
        return attacker is not None and self.key in attacker.corrupted_keys


@dataclasses.dataclass(eq=False)
class Upload:
    """The decoded weight gradient of `tasks`, which belong to one worker."""

    tasks: list[Task]
    gradient: Tensor
    observation: Any
    is_corrupted: bool


class TaskRunner:
    """Holds the attempt's inputs, by microbatch index, so that any task can be redone."""

    def __init__(
        self,
        layout: StageLayout,
        codecs: StageCodecs,
        pool: WorkerPool,
        inspector: Any,
        samples: Tensor,
    ) -> None:
        self._layout, self._codecs, self._pool = layout, codecs, pool
        self.inspector = inspector
        shape = (len(samples), layout.model.sequence_length, layout.model.hidden_size)
        self.inputs = samples[:, :-1] if layout.is_first else torch.empty(shape)
        self.labels = samples[:, 1:] if layout.is_last else None
        self.output_gradients = None if layout.is_last else torch.empty(shape)
        self.victim_microbatches: set[int] = set()
        """The microbatches that the adversaries' victim in the previous stage processed."""

    def create_tasks(
        self, microbatches: Sequence[int], workers: Sequence[SimulatedWorker]
    ) -> list[Task]:
        pairs = zip(microbatches, workers, strict=True)
        return [
            Task(microbatch, worker, next(self._pool.task_keys)) for microbatch, worker in pairs
        ]

    def run_forward(self, tasks: list[Task]) -> tuple[list[Task], Tensor]:
        """Return the delivered tasks, with `forward` set, and their outputs."""

        def compute_outputs(executor: StageExecutor, keys: list[int], rows: Tensor) -> Tensor:
            return executor.run_forward(keys, self.inputs[rows], _select_rows(self.labels, rows))

        tasks, rows, outputs = self._run_batches(tasks, "forward", compute_outputs)
        if tasks:
            outputs = self._codecs.decode_outputs(self._codecs.encode_outputs(outputs))
            observations = self.inspector.observe_forward(
                [task.worker.worker_id for task in tasks],
                rows.tolist(),
                self.inputs[rows],
                outputs,
                _select_rows(self.labels, rows),
            )
            for task, observation in zip(tasks, observations, strict=True):
                task.forward = observation
        return tasks, outputs

    def run_backward(self, tasks: list[Task]) -> tuple[list[Task], Tensor]:
        """Return the delivered tasks, with `backward` set, and their input gradients.

        The input gradients of the first stage have no columns.
        """

        def compute_gradients(executor: StageExecutor, keys: list[int], rows: Tensor) -> Tensor:
            gradients = executor.run_backward(keys, _select_rows(self.output_gradients, rows))
            return torch.empty(len(keys), 0) if gradients is None else gradients

        tasks, rows, gradients = self._run_batches(tasks, "backward", compute_gradients)
        if tasks:
            decoded = None
            if not self._layout.is_first:
                payloads = self._codecs.encode_input_gradients(gradients, len(tasks))
                decoded = self._codecs.decode_input_gradients(payloads)
            observations = self.inspector.observe_backward(
                [task.forward for task in tasks], _select_rows(self.output_gradients, rows), decoded
            )
            for task, observation in zip(tasks, observations, strict=True):
                task.backward = observation
            gradients = gradients if decoded is None else decoded
        return tasks, gradients

    def run_uploads(self, shares: Sequence[list[Task]]) -> list[Upload]:
        """Return the uploads that are delivered. A share is a list of one worker's tasks."""
        uploads = []
        for tasks in shares:
            worker = tasks[0].worker
            try:
                _check_deadline(worker, "upload")
                gradient = worker.executor.compute_weight_gradient([task.key for task in tasks])
            except WithheldResultError:
                self._pool.record_miss(worker)
                continue
            codec = self._codecs.get_gradient_codec(worker.codec_name)
            seed = int(self._pool.generator.integers(1 << 62))
            gradient = codec.decode(codec.encode(gradient, seed), seed)
            observation = self.inspector.observe_upload(
                [task.backward for task in tasks], gradient, worker.codec_name
            )
            is_corrupted = worker.attacker is not None and worker.attacker.is_gradient_corrupted
            uploads.append(Upload(tasks, gradient, observation, is_corrupted))
        return uploads

    def _run_batches(
        self,
        tasks: list[Task],
        phase: Phase,
        compute: Callable[[StageExecutor, list[int], Tensor], Tensor],
    ) -> tuple[list[Task], Tensor, Tensor]:
        """Return the delivered tasks, their microbatch indices and their results."""
        batches: dict[StageExecutor, list[Task]] = {}
        for task in tasks:
            if task.worker.late_phase == phase:
                self._pool.record_miss(task.worker)
            else:
                batches.setdefault(task.worker.executor, []).append(task)
        delivered, results = [], []
        for executor, batch in batches.items():
            if (attacker := batch[0].worker.attacker) is not None:
                attacker.victim_keys = {
                    task.key for task in batch if task.microbatch in self.victim_microbatches
                }
            try:
                results.append(compute(executor, [task.key for task in batch], get_rows(batch)))
                delivered += batch
            except WithheldResultError:
                self._pool.record_miss(batch[0].worker)
        return delivered, get_rows(delivered), torch.cat(results) if results else torch.empty(0)


def group_by_worker(tasks: Sequence[Task]) -> list[list[Task]]:
    shares: dict[int, list[Task]] = {}
    for task in tasks:
        shares.setdefault(task.worker.worker_id, []).append(task)
    return list(shares.values())


def get_rows(tasks: Sequence[Task]) -> Tensor:
    return torch.tensor([task.microbatch for task in tasks], dtype=torch.int64)


def _select_rows(tensor: Tensor | None, rows: Tensor) -> Tensor | None:
    return None if tensor is None else tensor.index_select(0, rows)


def _check_deadline(worker: SimulatedWorker, phase: Phase) -> None:
    if worker.late_phase == phase:
        raise WithheldResultError(f"worker {worker.worker_id} missed its {phase} deadline")
