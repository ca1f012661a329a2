"""Runs attention in memory that is linear in the sequence length. See `attention_kernels`."""

from torch import Tensor

from stagewise.exact.backend import AttentionPlan
from stagewise.exact.cuda import attention_kernels as kernels
from stagewise.exact.cuda.launch import divide_rounding_up, launch_kernel, round_up_to_power_of_two
from stagewise.exact.cuda.quantization import quantize_block_rows, quantize_columns
from stagewise.exact.reference_attention import BLOCK_SIZE, compute_score_factors

MAX_HEAD_SIZE = 128
"""The tiles of a larger head do not fit the shared memory of a GeForce GPU."""
MIN_WIDTH = 32
"""The number of terms of one int8 matrix instruction."""
TILE_OPTIONS = {"num_warps": 4, "num_stages": 1}


class Attention:
    """The passes over `projected`."""

    def __init__(self, projected: Tensor, plan: AttentionPlan) -> None:
        self._projected, self._plan = projected, plan
        self._sequence_count = len(projected) // plan.token_count
        self._block_count = self._sequence_count * divide_rounding_up(plan.token_count, BLOCK_SIZE)
        self._width = max(MIN_WIDTH, round_up_to_power_of_two(plan.head_size))
        self._rotated_head_count = plan.head_count + plan.key_value_head_count
        self._projected_head_count = self._rotated_head_count + plan.key_value_head_count
        self._group_size = plan.head_count // plan.key_value_head_count

    def run_forward(self) -> tuple[Tensor, Tensor, Tensor]:
        """Return the result, and each query's largest score and inverse sum of exponentials."""
        plan, projected = self._plan, self._projected
        blocks = self._allocate_blocks(self._projected_head_count)
        self._split_heads(projected, blocks, self._rotated_head_count)
        first_value = self._rotated_head_count * self._block_count
        rows = tuple(quantize_block_rows(blocks[:first_value]))
        columns = tuple(quantize_columns(blocks[first_value:], BLOCK_SIZE))
        result = projected.new_empty(len(projected), plan.head_count * plan.head_size)
        statistics = self._allocate_statistics(), self._allocate_statistics()
        arguments = (result, rows, columns, *statistics, compute_score_factors(plan)[1])
        self._launch_on_tiles(kernels.run_forward, *arguments, HEAD_SIZE=plan.head_size)
        return result, *statistics

    def run_backward(self, gradient: Tensor, peaks: Tensor, inverse_sums: Tensor) -> Tensor:
        plan, head_count = self._plan, self._projected_head_count
        blocks = self._allocate_blocks(head_count + plan.head_count)
        self._split_heads(self._projected, blocks, self._rotated_head_count)
        self._split_heads(gradient, blocks[head_count * self._block_count :], 0)
        limbs = tuple(quantize_block_rows(blocks)), tuple(quantize_columns(blocks, BLOCK_SIZE))
        score_factor, exp2_factor = compute_score_factors(plan)
        operands = (*limbs, (peaks, inverse_sums, exp2_factor))
        blocks, means = self._allocate_blocks(3 * plan.head_count), self._allocate_statistics()
        queries, keys, values = blocks.chunk(3)
        self._launch_on_tiles(kernels.compute_query_gradient, queries, *operands, means)
        self._launch_on_tiles(kernels.compute_key_or_value_gradient, keys, *operands, means)
        self._launch_on_tiles(kernels.compute_key_or_value_gradient, values, *operands, None)
        result = gradient.new_empty(self._projected.shape)
        launch_kernel(
            kernels.merge_gradients,
            (self._block_count, head_count),
            *(blocks, result, (plan.cosines, plan.sines), score_factor),
            *(plan.token_count, plan.head_count, self._group_size, plan.head_size, self._width),
            num_warps=8,
        )
        return result

    def _allocate_blocks(self, head_count: int) -> Tensor:
        return self._projected.new_empty(head_count * self._block_count, BLOCK_SIZE, self._width)

    def _allocate_statistics(self) -> Tensor:
        count = self._plan.head_count * self._block_count * BLOCK_SIZE
        return self._projected.new_empty(self._sequence_count, count // self._sequence_count)

    def _split_heads(self, source: Tensor, blocks: Tensor, rotated_head_count: int) -> None:
        plan = self._plan
        launch_kernel(
            kernels.split_heads,
            (self._block_count, source.shape[1] // plan.head_size),
            *(source, blocks, (plan.cosines, plan.sines)),
            *(plan.token_count, rotated_head_count, plan.head_size, self._width),
            num_warps=8,
        )

    def _launch_on_tiles(
        self, kernel: object, result: Tensor, *arguments: object, **constants: int
    ) -> None:
        launch_kernel(
            kernel,
            (self._block_count, self._plan.head_count),
            result,
            *(*arguments, self._plan.document_starts, self._plan.token_count, self._group_size),
            WIDTH=self._width,
            **constants,
            **TILE_OPTIONS,
        )
