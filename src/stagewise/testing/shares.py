"""Builds the hand-offs and the weight gradient of one share, to exercise the upload checks alone.

pipeline = Pipeline(config)
operands = pipeline.run_batch(samples)[stage_index]
share = pipeline.compute_share(operands, torch.bfloat16)
observation = observe_share(inspector, worker_id, share, "int2", seed)
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import torch
from torch import Tensor

from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.config import RunConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.training.state import apply_gradient, create_initial_state
from stagewise.verification.context import AttemptContext
from stagewise.verification.uploads import UploadInspector, UploadObservation

WORKER_COUNT = 30


class Operands(NamedTuple):
    """What the workers of one stage receive."""

    layout: StageLayout
    inputs: Tensor
    labels: Tensor
    output_gradients: Tensor | None

    def select_rows(self, rows: Sequence[int]) -> "Operands":
        gradients = None if self.output_gradients is None else self.output_gradients[rows]
        return Operands(self.layout, self.inputs[rows], self.labels[rows], gradients)


class Share(NamedTuple):
    """What one worker returns. The hand-offs have passed through their codec."""

    operands: Operands
    outputs: Tensor
    input_gradients: Tensor | None
    gradient: Tensor


class Pipeline:
    """All stages of an honest run in one process, without verification."""

    def __init__(self, config: RunConfig) -> None:
        self.config, model = config, config.model
        self.layouts = [create_layout(model, index) for index in range(model.stage_count)]
        self.states = [create_initial_state(layout, config) for layout in self.layouts]
        self._executors = [StageExecutor(layout) for layout in self.layouts]
        self._codec = HandOffCodec(
            config.compression.hand_off, model.sequence_length, model.hidden_size
        )

    def run_batch(self, samples: Tensor) -> list[Operands]:
        """Run `samples` [batch, tokens + 1] forward and backward. Return each stage's operands."""
        keys, labels = range(len(samples)), samples[:, 1:]
        inputs = [samples[:, :-1]]
        for executor, state in zip(self._executors, self.states, strict=True):
            executor.clear()
            executor.load_weights(state.replica)
            inputs.append(self._transmit(executor.run_forward(keys, inputs[-1], labels)))
        operands, gradients = [], None
        for executor, stage_inputs in reversed(list(zip(self._executors, inputs, strict=False))):
            operands.append(Operands(executor.layout, stage_inputs, labels, gradients))
            gradients = executor.run_backward(keys, gradients)
            gradients = None if gradients is None else self._transmit(gradients)
        return operands[::-1]

    def run_step(self, samples: Tensor) -> None:
        """Apply one optimizer step on `samples`."""
        self.run_batch(samples)
        keys = range(len(samples))
        gradients = [item.compute_weight_gradient(keys) / len(keys) for item in self._executors]
        norm = torch.stack([gradient.norm() for gradient in gradients]).norm().item()
        self.states = [
            apply_gradient(state, layout, self.config, gradient, norm).state
            for state, layout, gradient in zip(self.states, self.layouts, gradients, strict=True)
        ]

    def compute_share(self, operands: Operands, dtype: torch.dtype = torch.float32) -> Share:
        """Return the results of an honest worker that computes in `dtype`."""
        executor, keys = StageExecutor(operands.layout, dtype=dtype), range(len(operands.inputs))
        executor.load_weights(self.states[operands.layout.stage_index].replica)
        outputs = self._transmit(executor.run_forward(keys, operands.inputs, operands.labels))
        gradients = executor.run_backward(keys, operands.output_gradients)
        gradients = None if gradients is None else self._transmit(gradients)
        return Share(operands, outputs, gradients, executor.compute_weight_gradient(keys))

    def create_context(self, stage_index: int, attempt_number: int) -> AttemptContext:
        state = self.states[stage_index]
        return AttemptContext(
            attempt_number,
            state.version,
            [],
            range(WORKER_COUNT),
            state.replica,
            state.second_moment,
        )

    def _transmit(self, result: Tensor) -> Tensor:
        """Pass a hand-off through its codec. Token losses are sent exactly."""
        return result if result.ndim == 2 else self._codec.decode(self._codec.encode(result))


def transmit_gradient(share: Share, codec_name: str, seed: int) -> Tensor:
    """Return the share's gradient as the verifier decodes it."""
    codec = GradientCodec(share.operands.layout, codec_name)
    return codec.decode(codec.encode(share.gradient, seed), seed)


def observe_share(
    inspector: UploadInspector, worker_id: int, share: Share, codec_name: str, seed: int
) -> UploadObservation:
    """Pass all three results of `share` to `inspector`. Its microbatches are numbered from 0."""
    _, inputs, _, output_gradients = share.operands
    forward = inspector.sketch_forward(inputs, share.outputs)
    backward = inspector.sketch_backward(forward, output_gradients, share.input_gradients)
    gradients = transmit_gradient(share, codec_name, seed)[None]
    microbatches = [range(len(inputs))]
    return inspector.observe_uploads(
        [worker_id], microbatches, [backward], gradients, [codec_name]
    )[0]


def create_matched_noise(share: Share) -> Tensor:
    """Return Gaussian noise with the RMS of each row of the true gradient. Zero rows stay zero."""
    rows = share.gradient.view(-1, share.operands.layout.model.hidden_size)
    generator = torch.Generator().manual_seed(0)
    noise = torch.randn(rows.shape, generator=generator)
    return (noise * rows.square().mean(1, keepdim=True).sqrt()).flatten()


GROSS_CORRUPTIONS: dict[str, Callable[[Share], Tensor]] = {
    "zeros": lambda share: torch.zeros_like(share.gradient),
    "constant": lambda share: torch.full_like(share.gradient, share.gradient.std().item()),
    "matched noise": create_matched_noise,
    "large noise": lambda share: 1000 * create_matched_noise(share),
    "negated": lambda share: -share.gradient,
    "times 2": lambda share: 2 * share.gradient,
    "times 10": lambda share: 10 * share.gradient,
}
"""Replacements for a share's weight gradient, by name."""
