import pytest
import torch

from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.codecs.rotation import GAIN, create_rotation, expand_block_signs, rotate_columns
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout


def create_matrix(size, seed):
    _, *operands = map(torch.from_numpy, create_rotation(size, seed))
    return rotate_columns(torch.eye(size, dtype=torch.int32), *operands).long()


@pytest.mark.parametrize("size", range(8, 129, 8))
def test_rotation_is_exactly_orthogonal(size):
    matrix = create_matrix(size, size)
    assert torch.equal(matrix.T @ matrix, round(GAIN**2) * torch.eye(size, dtype=torch.int64))


@pytest.mark.parametrize("name", INTEGER_CODECS)
def test_blocks_with_the_largest_rotated_coordinates_do_not_overflow(name):
    layout = create_layout(ModelConfig(hidden_size=128), 0)  # An embedding has no component.
    codec, gradient = GradientCodec(layout, name), torch.zeros(layout.parameter_count)
    blocks = gradient.view(-1, 128)[:128]
    block_signs = expand_block_signs(create_rotation(128, 5), 128, gradient.device)
    blocks[:] = create_matrix(128, 5).sign() * block_signs.T * (1 - 2**-24)
    decoded = codec.decode(codec.encode(gradient, 5), 5).view(-1, 128)[:128]
    assert ((decoded * blocks).mean(1) - 1).abs().max() < 1 / 8
