"""Produces true and corrupted results without any node, to exercise the statistical checks."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens
from stagewise.config import RunConfig
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Flag, Observation
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.training.state import apply_gradient, create_initial_state


def _create_matched_noise(values: Tensor) -> Tensor:
    noise = torch.randn(values.shape, generator=torch.Generator().manual_seed(0))
    return values.mean(-1, keepdim=True) + noise * values.std(-1, correction=0, keepdim=True)


CORRUPTIONS: dict[str, Callable[[Tensor], Tensor]] = {
    "zeros": torch.zeros_like,
    "constant": lambda values: torch.full_like(values, values.abs().mean().item()),
    "noise": _create_matched_noise,
    "doubled": lambda values: 2 * values,
}
"""Gross corruptions of a batch of results, or of the rows of a weight gradient."""


@dataclass(frozen=True)
class StageBatch:
    """What one stage received and returned for a batch. A list that the stage lacks is empty."""

    codecs: StageCodecs
    replica: Tensor
    executor: StageExecutor
    labels: Tensor
    inputs: list[bytes]
    outputs: list[bytes]
    output_gradients: list[bytes]
    input_gradients: list[bytes]

    def observe_results(
        self, inspector: Inspector, worker_ids: Sequence[int]
    ) -> tuple[list[Observation], list[Observation]]:
        """Return the forward and the backward observations."""
        pair = self.codecs.view_forward(self.inputs, self.outputs)
        forward = inspector.observe_forward(worker_ids, range(len(worker_ids)), *pair, self.labels)
        gradients = self.codecs.view_backward(self.output_gradients, self.input_gradients)
        return forward, inspector.observe_backward(worker_ids, forward, *gradients)

    def find_flags(
        self, inspector: Inspector, worker_ids: Sequence[int], is_forward: bool
    ) -> dict[int, Flag]:
        forward, backward = self.observe_results(inspector, worker_ids)
        return inspector.find_flags(forward if is_forward else backward, is_forward)

    def corrupt_results(
        self, corrupt: Callable[[Tensor], Tensor], count: int, is_forward: bool
    ) -> "StageBatch":
        """Return a copy whose first `count` outputs or input gradients are corrupted."""
        codecs = self.codecs
        if is_forward:
            outputs = corrupt(codecs.decode_outputs(self.outputs))
            payloads = codecs.encode_outputs(outputs, codecs.decode_inputs(self.inputs))
            forged = [item or b"\xff" * codecs.output_size for item in payloads[:count]]
            return replace(self, outputs=forged + self.outputs[count:])
        gradients = corrupt(codecs.hand_off.decode(self.input_gradients))
        operands = codecs.decode_output_gradients(self.output_gradients)
        payloads = codecs.encode_input_gradients(gradients, operands)
        forged = [item or b"\xff" * codecs.hand_off_size for item in payloads[:count]]
        return replace(self, input_gradients=forged + self.input_gradients[count:])

    def compute_gradient(self, microbatches: Sequence[int]) -> Tensor:
        """Return the weight gradient of a share, in rows of the hidden size."""
        gradient = self.executor.compute_weight_gradient(microbatches)
        return gradient.view(-1, self.codecs.layout.model.hidden_size)

    def evaluate_upload(
        self, gradient: Tensor, share_size: int, codec_name: str, seed: int = 0
    ) -> Flag | None:
        """Check `gradient` as the upload for the first `share_size` microbatches."""
        codec = self.codecs.get_gradient_codec(codec_name)
        payload = codec.encode(gradient.flatten(), seed) or b"\xff" * codec.payload_size
        flag = UploadChecksum(self.codecs, self.replica, seed).evaluate_upload(
            self.inputs[:share_size],
            self.outputs[:share_size],
            self.output_gradients[:share_size],
            self.input_gradients[:share_size],
            codec.create_decoder(payload, seed),
            codec.relative_error,
        )
        return None if flag is None or flag.is_advisory else flag


class Pipeline:
    """All stages of an honest run in one process, without verification."""

    def __init__(self, config: RunConfig) -> None:
        self._config, model = config, config.model
        self.layouts = [create_layout(model, index) for index in range(model.stage_count)]
        self._states = [create_initial_state(layout, config) for layout in self.layouts]
        self._codecs = [StageCodecs(layout, config.compression) for layout in self.layouts]

    def run_batch(self, samples: np.ndarray) -> list[StageBatch]:
        """Run `samples` [batch, tokens + 1] forward and backward through every stage."""
        keys, labels = range(len(samples)), torch.tensor(samples[:, 1:])
        inputs, batches = encode_tokens(samples[:, :-1]), []
        for codecs, state in zip(self._codecs, self._states, strict=True):
            executor = StageExecutor(codecs.layout)
            executor.load_weights(state.replica)
            operands = codecs.decode_inputs(inputs)
            outputs = codecs.encode_outputs(executor.run_forward(keys, operands, labels), operands)
            batch = StageBatch(codecs, state.replica, executor, labels, inputs, outputs, [], [])
            batches.append(batch)
            inputs = outputs
        payloads: list[bytes] = []
        for batch in reversed(batches):
            batch.output_gradients.extend(payloads)
            output_gradients = batch.codecs.decode_output_gradients(payloads)
            if (gradients := batch.executor.run_backward(keys, output_gradients)) is not None:
                payloads = batch.codecs.encode_input_gradients(gradients, output_gradients)
                batch.input_gradients.extend(payloads)
        return batches

    def apply_batch(self, batches: list[StageBatch]) -> None:
        """Run one optimizer step on a result of `run_batch`."""
        count = len(batches[0].inputs)
        gradients = [
            item.executor.compute_weight_gradient(range(count)) / count for item in batches
        ]
        norm = torch.stack([gradient.norm() for gradient in gradients]).norm().item()
        self._states = [
            apply_gradient(state, layout, self._config, gradient, norm).state
            for state, layout, gradient in zip(self._states, self.layouts, gradients, strict=True)
        ]
