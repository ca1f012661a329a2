"""The attack matrix against a baseline that follows SENTINEL (arXiv 2603.03592).

    python benchmarks/published_method.py 'gross/*' --fence 6 --processes 4

This is an approximation from the published description, not a reproduction. Each direction of a
stage keeps an exponential moving average of its tensors. A tensor is flagged if one of four
distances to that average is outside an interquartile fence over recent steps. Five strikes evict,
and 100 steps without a flag forgive one. Weight gradients and losses are not checked.

Three choices favour the baseline: it also checks the first and last stages, a worker gets at most
one strike in an attempt, and flagged microbatches are dropped whole. `--fence` is its one tuning
parameter; docs/threat-model.md gives the sweep.
"""

import collections
import functools
from collections.abc import Sequence
from dataclasses import dataclass, field

import torch
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import Conviction, Evidence
from stagewise.testing.harness.matrix import create_matrix_parser, run_matrix
from stagewise.testing.harness.unchecked import PlainObservation, UncheckedDetector
from stagewise.verification.context import AttemptContext

ACTIVATION_DECAY = 0.9
GRADIENT_DECAY = 0.8
HISTORY_STEPS = 20
PROJECTION_COUNT = 8
STRIKE_LIMIT = 5
FORGIVENESS_STEPS = 100


@dataclass(slots=True)
class DistanceObservation(PlainObservation):
    tensor: Tensor | None = None
    distances: Tensor | None = None


@dataclass
class MovingAverage:
    """The average and the fences of one direction."""

    decay: float
    fence: float
    projections: Tensor
    average: Tensor | None = None
    history: collections.deque = field(
        default_factory=lambda: collections.deque(maxlen=HISTORY_STEPS)
    )
    bounds: tuple[Tensor, Tensor] | None = None
    sealed: list[DistanceObservation] = field(default_factory=list)

    def measure_distances(self, tensors: Tensor) -> Tensor:
        """Return [batch, 4]: L1, normalized L2, sign-flip ratio and sliced Wasserstein."""
        average = tensors.mean(0) if self.average is None else self.average

        def standardize_tensor(values: Tensor) -> Tensor:
            return torch.nn.functional.layer_norm(values, average.shape, eps=1e-30)

        def sort_projections(values: Tensor) -> Tensor:
            return (values @ self.projections).sort(dim=-2).values

        differences = (
            (tensors - average).abs(),
            (standardize_tensor(tensors) - standardize_tensor(average)).square(),
            (tensors.sign() != average.sign()).float(),
            (sort_projections(tensors) - sort_projections(average)).abs(),
        )
        return torch.stack([difference.mean((1, 2)) for difference in differences], 1)

    def observe_tensors(self, observations: list[DistanceObservation], tensors: Tensor) -> None:
        distances = self.measure_distances(tensors)
        lower, upper = self.bounds or (-torch.inf, torch.inf)
        are_inside = ((distances >= lower) & (distances <= upper)).all(1).tolist()
        for item, *values in zip(observations, tensors, distances, are_inside, strict=True):
            item.tensor, item.distances, item.passed_gate = values

    def update_baseline(self) -> None:
        """The fences also learn from flagged tensors. Otherwise drift stops training for good."""
        measured = [item for item in self.sealed if item.tensor is not None]
        self.sealed = []
        if passed := [item.tensor for item in measured if item.passed_gate]:
            mean = torch.stack(passed).mean(0)
            self.average = mean if self.average is None else mean.lerp(self.average, self.decay)
        if measured:
            self.history.append(torch.stack([item.distances for item in measured]))
        if len(self.history) == HISTORY_STEPS:
            first, third = torch.cat(list(self.history)).nanquantile(torch.tensor([0.25, 0.75]), 0)
            margin = self.fence * (third - first)
            self.bounds = (first - margin, third + margin)


class PublishedDetector(UncheckedDetector):
    """Passes everything in the first `warmup_steps` steps, which must be free of attacks."""

    def __init__(
        self,
        layout: StageLayout,
        config: RunConfig,
        secret: bytes,
        state: bytes | None,
        fence: float,
        warmup_steps: int,
    ) -> None:
        super().__init__(layout, config, secret, state)
        generator = torch.Generator().manual_seed(layout.stage_index)
        projections = torch.randn(layout.model.hidden_size, PROJECTION_COUNT, generator=generator)
        self._forward = MovingAverage(ACTIVATION_DECAY, fence, projections)
        self._backward = MovingAverage(GRADIENT_DECAY, fence, projections)
        self._warmup_steps = warmup_steps
        self._strikes = collections.Counter[int]()
        self._last_change_attempts: dict[int, int] = {}

    def begin_attempt(self, context: AttemptContext) -> "PublishedDetector":
        self._context = context
        if context.step < self._warmup_steps:
            self._forward.bounds = self._backward.bounds = None
        self._struck: set[int] = set()
        for worker_id, attempt_number in self._last_change_attempts.items():
            if context.attempt_number - attempt_number >= FORGIVENESS_STEPS:
                self._strikes[worker_id] = max(self._strikes[worker_id] - 1, 0)
                self._last_change_attempts[worker_id] = context.attempt_number
        return self

    def observe_forward(
        self,
        worker_ids: Sequence[int],
        microbatches: Sequence[int],
        inputs: Tensor,
        outputs: Tensor,
        labels: Tensor | None,
    ) -> list[DistanceObservation]:
        observations = list(map(DistanceObservation, worker_ids, microbatches))
        if not self.layout.is_last:
            self._forward.observe_tensors(observations, outputs)
        return observations

    def observe_backward(
        self,
        forward: list[DistanceObservation],
        output_gradients: Tensor | None,
        input_gradients: Tensor | None,
    ) -> list[DistanceObservation]:
        observations = [DistanceObservation(item.worker_id, item.microbatch) for item in forward]
        if input_gradients is not None:
            self._backward.observe_tensors(observations, input_gradients)
        return observations

    def seal_forward(self, observations: list[DistanceObservation]) -> set[int]:
        self._forward.sealed = observations
        return self._add_strikes(observations)

    def seal_backward(self, observations: list[DistanceObservation]) -> set[int]:
        self._backward.sealed = observations
        return self._add_strikes(observations)

    def judge_shadow(
        self, forward: list[DistanceObservation], backward: list[DistanceObservation], upload: None
    ) -> bool:
        return not self._add_strikes(forward + backward)

    def end_attempt(self, clean_microbatches: set[int]) -> None:
        self._forward.update_baseline()
        self._backward.update_baseline()

    def get_convictions(self) -> list[Conviction]:
        step = self._context.step
        return [
            Conviction(worker_id, Evidence("strikes", step, step, count, STRIKE_LIMIT, ""))
            for worker_id, count in self._strikes.items()
            if count >= STRIKE_LIMIT
        ]

    def forget_worker(self, worker_id: int) -> None:
        del self._strikes[worker_id], self._last_change_attempts[worker_id]

    def _add_strikes(self, observations: list[DistanceObservation]) -> set[int]:
        flagged = [item for item in observations if not item.passed_gate]
        for worker_id in {item.worker_id for item in flagged} - self._struck:
            self._struck.add(worker_id)
            self._strikes[worker_id] += 1
            self._last_change_attempts[worker_id] = self._context.attempt_number
        return {item.microbatch for item in flagged}


def main() -> None:
    parser = create_matrix_parser(__doc__)
    parser.add_argument("--fence", type=float, default=8.0, help="in interquartile ranges")
    parser.set_defaults(start_step=200)
    arguments = parser.parse_args()
    create_detector = functools.partial(
        PublishedDetector, fence=arguments.fence, warmup_steps=arguments.start_step
    )
    run_matrix(arguments, create_detector)


if __name__ == "__main__":
    main()
