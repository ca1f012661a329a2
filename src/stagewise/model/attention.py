"""Causal grouped-query attention with rotary positions, forward and backward.

The interface is the output of the fused query/key/value projection, [batch * tokens, channels],
and its gradient. No kernel stores the [tokens, tokens] probabilities. The CPU calls the fused
kernels directly. Other devices let PyTorch select a kernel, and repeat its forward pass under
autograd to obtain the gradient.
"""

from collections.abc import Iterator

import torch
from torch import Tensor
from torch.nn import functional

from stagewise.model.layout import StageLayout
from stagewise.model.reference import compute_rotary_angles

_run_cpu_forward = torch._scaled_dot_product_flash_attention_for_cpu
_run_cpu_backward = torch.ops.aten._scaled_dot_product_flash_attention_for_cpu_backward.default


class Attention:
    """The parameter-free part of an attention block, for sequences of `token_count` tokens."""

    def __init__(
        self, layout: StageLayout, token_count: int, device: torch.device, dtype: torch.dtype
    ) -> None:
        self.token_count = token_count
        self._is_cpu = device.type == "cpu"
        self._head_size = layout.head_size
        self._head_counts = [layout.model.head_count, *[layout.key_value_head_count] * 2]
        # The tables span all heads, with angle 0 for the values. The rotation is then three
        # operations on contiguous memory, which is faster than slicing out queries and keys.
        angles = torch.zeros(token_count, sum(self._head_counts), 2, layout.head_size // 2)
        rotary_angles = compute_rotary_angles(layout, token_count)[:, None]
        angles[:, : -layout.key_value_head_count, 0] = -rotary_angles
        angles[:, : -layout.key_value_head_count, 1] = rotary_angles
        self._cosines = angles.cos().to(device, dtype)
        self._sines = angles.sin().to(device, dtype)
        self._swapped_order = torch.tensor([1, 0], device=device)

    def run_forward(self, projected: Tensor, saved: list[Tensor]) -> Tensor:
        """Return [batch * tokens, hidden]. Overwrites `projected` and appends to `saved`."""
        rotated = self._rotate_in_place(projected, direction=1)
        query, key, value = self._split_heads(rotated)
        if self._is_cpu:
            attended, log_sums = _run_cpu_forward(query, key, value, is_causal=True)
            saved += (log_sums, attended, rotated)
        else:
            attended = self._attend(query, key, value)
            saved.append(rotated)
        return attended.transpose(1, 2).reshape(projected.shape[0], -1)

    def run_backward(self, output_gradient: Tensor, saved: Iterator[Tensor]) -> Tensor:
        """Return the gradient of `projected`. `saved` yields the saved tensors in reverse."""
        heads = self._split_heads(next(saved))
        head_gradient = output_gradient.view(
            -1, self.token_count, self._head_counts[0], self._head_size
        ).transpose(1, 2)
        if self._is_cpu:
            # The bfloat16 kernel is four times slower than converting its operands to float32.
            operands = (head_gradient, *heads, next(saved), next(saved))
            gradients = _run_cpu_backward(*(tensor.float() for tensor in operands), 0.0, True)
        else:
            with torch.enable_grad():
                leaves = [tensor.detach().requires_grad_() for tensor in heads]
                gradients = torch.autograd.grad(self._attend(*leaves), leaves, head_gradient)
        fused = torch.cat([gradient.transpose(1, 2) for gradient in gradients], 2).contiguous()
        rotated = self._rotate_in_place(fused.to(output_gradient.dtype), direction=-1)
        return rotated.view(output_gradient.shape[0], -1)

    def _rotate_in_place(self, heads: Tensor, direction: int) -> Tensor:
        """Return the rotated `heads` as [batch, tokens, heads, 2, head_size / 2]."""
        halves = heads.view(-1, *self._cosines.shape)
        # `flip` is four times slower on the CPU.
        swapped = halves.flatten(0, 2).index_select(1, self._swapped_order).view_as(halves)
        return halves.mul_(self._cosines).addcmul_(swapped, self._sines, value=direction)

    def _split_heads(self, rotated: Tensor) -> tuple[Tensor, ...]:
        """Return views of queries, keys and values, each [batch, heads, tokens, head_size]."""
        return rotated.flatten(3).transpose(1, 2).split_with_sizes(self._head_counts, 1)

    @staticmethod
    def _attend(query: Tensor, key: Tensor, value: Tensor) -> Tensor:
        return functional.scaled_dot_product_attention(
            query, key, value, is_causal=True, enable_gqa=key.shape[1] != query.shape[1]
        )
