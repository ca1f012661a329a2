"""The encodings of the tensors that enter and leave one stage.

The end stages differ from the others only here. The first stage reads token IDs and returns no
input gradient. The last stage reads labels, outputs per-token losses and has no output gradient.
A tensor that does not exist travels as an empty payload, and so does a result that is not finite.
"""

from collections.abc import Sequence

import torch
from torch import Tensor

from stagewise.codecs.floats import CPU_DEVICE
from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.hand_off import INTEGER_CODECS, HandOffCodec, HandOffs
from stagewise.codecs.replica import ReplicaCodec
from stagewise.codecs.residual import ResidualCodec
from stagewise.codecs.tokens import decode_tokens
from stagewise.config import CompressionConfig
from stagewise.model.labels import mark_counted
from stagewise.model.layout import StageLayout

FORWARD_UPDATE_FACTOR, BACKWARD_UPDATE_FACTOR = 2, 5
"""The noise of an `int6` result is at least this many times 2.5% of its update. Doubling a factor
saves one bit. Backward noise averages out over a step, and forward noise raises the loss."""


class StageCodecs:
    """Converts between payloads, one for each microbatch, and batched float32 tensors.

    A worker's operands are decoded on `device`. Results are encoded on the device that holds them.
    """

    def __init__(
        self, layout: StageLayout, compression: CompressionConfig, device: torch.device = CPU_DEVICE
    ) -> None:
        token_count = layout.model.sequence_length
        self.layout, self.device = layout, device
        self.hand_off = HandOffCodec(compression.hand_off, token_count, layout.model.hidden_size)
        self._loss = HandOffCodec("float32", token_count, 1)
        self.output = self._loss if layout.is_last else self.hand_off
        self._gradient_codecs: dict[str, GradientCodec] = {}
        self.replica = ReplicaCodec(layout, compression.weights)
        self.hand_off_size = self.hand_off.payload_size
        self.output_size = self.output.payload_size
        self.input_gradient_size = 0 if layout.is_first else self.hand_off_size
        self.residual: ResidualCodec | None = None
        """Compresses a result, given its task's hand-off."""
        if compression.hand_off in INTEGER_CODECS:
            self.residual = ResidualCodec(self.hand_off, layout.is_first, layout.is_last)

    def get_gradient_codec(self, name: str) -> GradientCodec:
        if name not in self._gradient_codecs:
            self._gradient_codecs[name] = GradientCodec(self.layout, name)
        return self._gradient_codecs[name]

    def decode_inputs(self, payloads: Sequence[bytes]) -> Tensor:
        if self.layout.is_first:
            return self._decode_tokens(payloads)
        return self.hand_off.decode(payloads, self.device)

    def decode_labels(self, payloads: Sequence[bytes]) -> Tensor | None:
        """Return them on the CPU. An earlier stage has labels only for `data.mask_documents`."""
        if not any(payloads):
            return None
        no_flags = bytes(max(map(len, payloads)))
        return torch.from_numpy(decode_tokens([payload or no_flags for payload in payloads]))

    def decode_counted_losses(self, outputs: Sequence[bytes], labels: Sequence[bytes]) -> Tensor:
        """Return each microbatch's sum over its counted tokens, divided by `sequence_length`."""
        is_counted = torch.from_numpy(mark_counted(decode_tokens(labels)))
        return (self.decode_outputs(outputs) * is_counted).mean(1)

    def encode_outputs(self, outputs: Tensor, inputs: Tensor | None = None) -> list[bytes]:
        """`inputs` is the task's result of `decode_inputs`. Without it, all is the update."""
        if self.layout.is_last:
            return self._loss.encode(outputs.unsqueeze(-1))
        operands = None if self.layout.is_first else inputs
        return self.hand_off.encode(outputs, operands, FORWARD_UPDATE_FACTOR)

    def decode_outputs(self, payloads: Sequence[bytes]) -> Tensor:
        if self.layout.is_last:
            return self._loss.decode(payloads).squeeze(-1)
        return self.hand_off.decode(payloads)

    def decode_output_gradients(self, payloads: Sequence[bytes]) -> Tensor | None:
        return None if self.layout.is_last else self.hand_off.decode(payloads, self.device)

    def encode_input_gradients(
        self, gradients: Tensor, output_gradients: Tensor | None = None
    ) -> list[bytes]:
        return self.hand_off.encode(gradients, output_gradients, BACKWARD_UPDATE_FACTOR)

    def decode_input_gradients(self, payloads: Sequence[bytes]) -> Tensor | None:
        return None if self.layout.is_first else self.hand_off.decode(payloads)

    def view_forward(
        self, inputs: Sequence[bytes], outputs: Sequence[bytes]
    ) -> tuple[HandOffs, HandOffs]:
        """Like `decode_inputs` and `decode_outputs`, but activations stay encoded."""
        view = self.hand_off.view_payloads
        return (
            self.decode_inputs(inputs) if self.layout.is_first else view(inputs),
            self.decode_outputs(outputs) if self.layout.is_last else view(outputs),
        )

    def view_backward(
        self, output_gradients: Sequence[bytes], input_gradients: Sequence[bytes]
    ) -> tuple[HandOffs | None, HandOffs | None]:
        view = self.hand_off.view_payloads
        return (
            None if self.layout.is_last else view(output_gradients),
            None if self.layout.is_first else view(input_gradients),
        )

    def _decode_tokens(self, payloads: Sequence[bytes]) -> Tensor:
        return torch.as_tensor(decode_tokens(payloads), device=self.device)
