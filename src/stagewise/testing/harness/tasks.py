"""Runs the tasks of one stage in one attempt: the workers' arithmetic, the codecs, the inspector.

Tasks of workers that share an executor run as one batch, and the inspector sees the results of
all workers as one batch. Every tensor passes through its wire encoding before it is observed.
Observation is deferred, so that the next stage can compute meanwhile in another process.
"""

import dataclasses
import functools
import operator
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar

import torch
from torch import Tensor

from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.stage import StageCodecs
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.model.repetition import repeat_task
from stagewise.testing.adversaries.base import WithheldResultError
from stagewise.testing.harness.workers import Phase, SimulatedWorker, WorkerPool

Item = TypeVar("Item")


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
    """The weight gradient of `tasks`, which belong to one worker."""

    tasks: list[Task]
    gradient: Tensor
    is_corrupted: bool
    observation: Any = None

    @property
    def worker(self) -> SimulatedWorker:
        return self.tasks[0].worker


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
        self._unobserved: list[tuple[Phase, list[Task], Tensor, Tensor]] = []

    def create_tasks(
        self, microbatches: Sequence[int], workers: Sequence[SimulatedWorker]
    ) -> list[Task]:
        """Give each worker's share adjacent keys, which the executor reads without a copy."""
        pairs = sorted(
            zip(microbatches, workers, strict=True), key=lambda p: (p[1].worker_id, p[0])
        )
        return [
            Task(microbatch, worker, next(self._pool.task_keys)) for microbatch, worker in pairs
        ]

    def run_forward(self, tasks: list[Task]) -> tuple[list[Task], Tensor]:
        """Return the delivered tasks and their decoded outputs."""

        def compute_outputs(executor: StageExecutor, keys: list[int], rows: Tensor) -> Tensor:
            inputs = self.inputs.index_select(0, rows)
            return executor.run_forward(keys, inputs, _select_rows(self.labels, rows))

        tasks, outputs = self._run_batches(tasks, "forward", compute_outputs)
        if tasks:
            outputs = self._codecs.decode_outputs(self._codecs.encode_outputs(outputs))
            self._unobserved.append(("forward", tasks, get_rows(tasks), outputs))
        return tasks, outputs

    def run_backward(self, tasks: list[Task]) -> tuple[list[Task], Tensor]:
        """Return the delivered tasks and their input gradients, of width 0 at the first stage."""

        def compute_gradients(executor: StageExecutor, keys: list[int], rows: Tensor) -> Tensor:
            gradients = executor.run_backward(keys, _select_rows(self.output_gradients, rows))
            return torch.empty(len(keys), 0) if gradients is None else gradients

        tasks, gradients = self._run_batches(tasks, "backward", compute_gradients)
        if tasks:
            payloads = (
                [] if self._layout.is_first else self._codecs.encode_input_gradients(gradients)
            )
            decoded = self._codecs.decode_input_gradients(payloads)
            gradients = gradients if decoded is None else decoded
            self._unobserved.append(("backward", tasks, get_rows(tasks), gradients))
        return tasks, gradients

    def repeat_task(
        self, executor: StageExecutor, weights: Tensor, microbatch: int, is_forward: bool
    ) -> Tensor | None:
        """Return the decoded reply to a `Repeat`, or None if it is withheld."""
        rows, codecs = torch.tensor([microbatch]), self._codecs
        labels, gradients = (
            _select_rows(item, rows) for item in (self.labels, self.output_gradients)
        )
        try:
            results = repeat_task(
                executor, weights, self.inputs[rows], labels, gradients, is_forward
            )
        except WithheldResultError:
            return None
        if is_forward:
            return codecs.decode_outputs(codecs.encode_outputs(results))
        return codecs.decode_input_gradients(codecs.encode_input_gradients(results))

    def observe_results(self) -> None:
        """Set `forward` and `backward` of the tasks that were delivered since the last call."""
        for phase, tasks, rows, results in self._unobserved:
            if phase == "forward":
                observations = self.inspector.observe_forward(
                    [task.worker.worker_id for task in tasks],
                    rows.tolist(),
                    self.inputs.index_select(0, rows),
                    results,
                    _select_rows(self.labels, rows),
                )
            else:
                observations = self.inspector.observe_backward(
                    [task.forward for task in tasks],
                    _select_rows(self.output_gradients, rows),
                    None if self._layout.is_first else results,
                )
            for task, observation in zip(tasks, observations, strict=True):
                setattr(task, phase, observation)
        self._unobserved.clear()

    def run_uploads(self, tasks: list[Task], get_seed: Callable[[int], int]) -> list[Upload]:
        """Return one decoded and observed upload for each worker in `tasks` that delivers."""
        self.observe_results()
        uploads = []
        for share in _group_items(_sort_tasks(tasks), lambda task: task.worker):
            worker = share[0].worker
            try:
                _check_deadline(worker, "upload")
                gradient = worker.executor.compute_weight_gradient([task.key for task in share])
            except WithheldResultError:
                self._pool.record_miss(worker)
                continue
            is_corrupted = worker.attacker is not None and worker.attacker.is_gradient_corrupted
            uploads.append(Upload(share, gradient, is_corrupted))
        for batch in _group_items(uploads, lambda u: (u.worker.codec_name, u.worker.attacker)):
            self._apply_gradient_codec(batch, sum(get_seed(u.worker.worker_id) for u in batch))
        if uploads:
            observations = self.inspector.observe_uploads(
                [[task.backward for task in upload.tasks] for upload in uploads],
                torch.stack([upload.gradient for upload in uploads]),
                [upload.worker.codec_name for upload in uploads],
            )
            for upload, observation in zip(uploads, observations, strict=True):
                upload.observation = observation
        return uploads

    def _apply_gradient_codec(self, uploads: list[Upload], seed: int) -> None:
        """Encode and decode the gradients as one vector. No block spans two of them."""
        codec = _create_batch_codec(self._layout, uploads[0].worker.codec_name, len(uploads))
        payload = codec.encode(torch.cat([upload.gradient for upload in uploads]), seed)
        gradients = codec.decode(payload, seed).view(len(uploads), -1)
        for upload, gradient in zip(uploads, gradients, strict=True):
            upload.gradient = gradient

    def _run_batches(
        self,
        tasks: list[Task],
        phase: Phase,
        compute: Callable[[StageExecutor, list[int], Tensor], Tensor],
    ) -> tuple[list[Task], Tensor]:
        """Return the delivered tasks and their results."""
        for task in tasks:
            if task.worker.late_phase == phase:
                self._pool.record_miss(task.worker)
        on_time_tasks = _sort_tasks(task for task in tasks if task.worker.late_phase != phase)
        delivered, results = [], []
        for batch in _group_items(on_time_tasks, lambda task: task.worker.executor):
            worker = batch[0].worker
            if worker.attacker is not None:
                worker.attacker.victim_keys = {
                    task.key for task in batch if task.microbatch in self.victim_microbatches
                }
            try:
                keys = [task.key for task in batch]
                results.append(compute(worker.executor, keys, get_rows(batch)))
                delivered += batch
            except WithheldResultError:
                self._pool.record_miss(worker)
        return delivered, torch.cat(results) if results else torch.empty(0)


@dataclasses.dataclass(frozen=True)
class _RepeatedLayout(StageLayout):
    """The parameters of a stage, `repeat_count` times in a row."""

    repeat_count: int

    @functools.cached_property
    def parameter_count(self) -> int:
        return self.repeat_count * sum(self.sizes)


@functools.cache
def _create_batch_codec(layout: StageLayout, name: str, count: int) -> GradientCodec:
    repeated = _RepeatedLayout(layout.model, layout.stage_index, layout.layer_indices, count)
    return GradientCodec(repeated, name)


def get_rows(tasks: Sequence[Task]) -> Tensor:
    return torch.tensor([task.microbatch for task in tasks], dtype=torch.int64)


def select_undelivered(tasks: list[Task], delivered: Iterable[Task]) -> list[Task]:
    delivered = set(delivered)
    return [task for task in tasks if task not in delivered]


def _sort_tasks(tasks: Iterable[Task]) -> list[Task]:
    return sorted(tasks, key=operator.attrgetter("key"))


def _group_items(items: Iterable[Item], get_key: Callable[[Item], object]) -> list[list[Item]]:
    groups: dict[object, list[Item]] = {}
    for item in items:
        groups.setdefault(get_key(item), []).append(item)
    return list(groups.values())


def _select_rows(tensor: Tensor | None, rows: Tensor) -> Tensor | None:
    return None if tensor is None else tensor.index_select(0, rows)


def _check_deadline(worker: SimulatedWorker, phase: Phase) -> None:
    if worker.late_phase == phase:
        raise WithheldResultError(f"worker {worker.worker_id} missed its {phase} deadline")
