"""Compares a device's passes, codecs and samples with the CPU's, on one random microbatch.

A faulty device would look like an attacker to the verifier. The worker therefore tests it before it
accepts any work, after an error and after a strike, and exits if the test fails.
"""

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.floats import FLOAT_TYPES
from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.codecs.rotation import BlockRotation
from stagewise.config import ModelConfig
from stagewise.detection.audits.claims import TOLERANCE
from stagewise.detection.audits.measurements import (
    create_row_signs,
    normalize_row_products,
    project_rows,
)
from stagewise.model.cpu_operations import is_model_small
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.operations import BlockSelection
from stagewise.protocol.worker import GradientSample
from stagewise.worker.errors import DEVICE_REMEDY, WorkerError

MAX_SELF_TEST_ERROR = 2e-5
"""A tenth of the audits' tolerance. See journal/float32-agreement.md."""
MAX_SHORT_TEST_SIZE = 256
SAMPLED_BLOCK_COUNT = 64
CODEC_SEED = 0


def run_short_self_test(executor: StageExecutor) -> None:
    """Test the device and the kernels of `executor` on a model that needs no noticeable memory."""
    model = executor.layout.model
    head_count = max(1, min(model.hidden_size, MAX_SHORT_TEST_SIZE) // executor.layout.head_size)
    short_model = ModelConfig(
        stage_count=1,
        layer_count=1,
        hidden_size=head_count * executor.layout.head_size,
        head_count=head_count,
        sequence_length=min(model.sequence_length, MAX_SHORT_TEST_SIZE),
    )
    layout = create_layout(short_model, 0)
    run_self_test(_create_executor(layout, executor.device, executor.uses_torch))


def run_self_test(executor: StageExecutor) -> float:
    """Return the largest relative error of a result, or raise `WorkerError` with the remedy."""
    layout, model = executor.layout, executor.layout.model
    generator = torch.Generator().manual_seed(0)
    weights = torch.randn(layout.parameter_count, generator=generator)
    weights *= model.hidden_size**-0.5
    for tensor in layout.split(weights).values():
        if tensor.dim() == 1:
            tensor.fill_(1.0)
    shape = (1, model.sequence_length)
    tokens = torch.randint(model.vocabulary_size, shape, generator=generator)
    hidden, gradient = torch.randn(2, *shape, model.hidden_size, generator=generator)

    codec = GradientCodec(layout, "float32")
    blocks = np.unique(np.linspace(0, codec.block_count - 1, SAMPLED_BLOCK_COUNT, dtype=np.int64))
    indices = (codec.block_size * blocks[:, None] + np.arange(codec.block_size)).ravel()

    def compute_results(candidate: StageExecutor) -> list[Tensor]:
        """The last result is the weight gradient, on the device."""
        candidate.load_weights(weights)
        hand_offs = (
            candidate.run_forward([0], tokens if layout.is_first else hidden, tokens),
            candidate.run_backward([0], gradient),
        )
        flat = candidate.compute_weight_gradient([0])
        samples = _sample_gradient(candidate, flat, blocks, indices)
        return [*(result for result in hand_offs if result is not None), *samples, flat]

    expected = compute_results(_create_executor(layout, torch.device("cpu"), uses_torch=True))
    actual = compute_results(executor.create_sibling())
    mismatch = _find_codec_mismatch(layout, actual[-1], indices)
    pairs = zip(actual, expected, strict=True)
    error = float(
        torch.stack([left.cpu().sub_(right).norm() / right.norm() for left, right in pairs]).max()
    )
    if not error <= MAX_SELF_TEST_ERROR:
        mismatch = (
            f"its results differ from the reference by {error:.1e} of their norm "
            f"(limit {MAX_SELF_TEST_ERROR:.0e})"
        )
    if mismatch is not None:
        raise WorkerError(f"The self-test of {executor.device} failed: {mismatch}. {DEVICE_REMEDY}")
    return error


def _sample_gradient(
    executor: StageExecutor, flat: Tensor, blocks: np.ndarray, indices: np.ndarray
) -> list[Tensor]:
    """Measure the weight gradient `flat` in each way in which a challenge or an audit can."""
    layout, block_size = executor.layout, len(indices) // len(blocks)
    signs = create_row_signs(layout, GradientSample("float32", CODEC_SEED, b"", b""))
    with executor.select_blocks(BlockSelection(block_size * blocks, block_size, signs)):
        [selection] = executor.compute_group_gradients([[0]])
    values, products = selection.tensor_split([len(indices)])
    rotation = BlockRotation(block_size, CODEC_SEED, flat.device)
    arrays = (
        rotation.sample_coordinates(flat, indices),
        rotation.find_peaks(flat, blocks)[0],
        project_rows(layout, flat, signs),
        normalize_row_products(layout, products),
    )
    return [values, *map(torch.from_numpy, arrays)]


def _find_codec_mismatch(layout: StageLayout, flat: Tensor, indices: np.ndarray) -> str | None:
    """Encode `flat` with every codec, and check the whole blocks `indices` as a verifier does."""
    for name in (*INTEGER_CODECS, *FLOAT_TYPES):
        codec = GradientCodec(layout, name)
        values = codec.sample_coordinates(flat, CODEC_SEED, indices)
        peaks = np.abs(values).reshape(-1, codec.block_size).max(1)
        tolerances = TOLERANCE * peaks.repeat(codec.block_size)
        if mismatch := codec.find_mismatch(
            codec.encode(flat, CODEC_SEED), CODEC_SEED, indices, values, tolerances, len(peaks)
        ):
            return mismatch
    return None


def _create_executor(layout: StageLayout, device: torch.device, uses_torch: bool) -> StageExecutor:
    return StageExecutor(layout, device, is_model_small(layout.model) == uses_torch)
