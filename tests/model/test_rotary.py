import numpy as np

from stagewise.config import ModelConfig
from stagewise.exact import MAX_PRODUCT_LENGTH
from stagewise.model.rotary import compute_rotary_angles, compute_rotary_tables


def test_tables_are_rounded_to_the_nearest_level_at_every_position():
    angles = compute_rotary_angles(ModelConfig(), 8, MAX_PRODUCT_LENGTH)
    for table, function in zip(compute_rotary_tables(angles), (np.cos, np.sin), strict=True):
        assert np.abs(table - function(angles.astype(np.float64))).max() < 2.0**-25 + 1e-10
