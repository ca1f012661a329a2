"""Bounds what the last stage's random weights add to its input. See journal/wide-last-stage.md."""

import math

from stagewise.config import ModelConfig
from stagewise.detection.hand_offs.projection import WIDTH
from stagewise.model.architecture import get_head_size
from stagewise.model.initialization import STANDARD_DEVIATION
from stagewise.model.layout import count_stage_layers


def compute_min_input_fraction(model: ModelConfig, input_size: float) -> float:
    """Return a lower bound of the input's norm over the final residual stream's, at step 0.

    The losses' correlation and the input gradient's slope are about that ratio. `input_size` is the
    mean log norm of the input's sketches. Attention adds the most if all its values are equal.
    """
    variance = STANDARD_DEVIATION**2
    projected_energy = variance * model.hidden_size
    attention_energy = model.head_count * get_head_size(model) * projected_energy
    gated_energy = model.intermediate_size * projected_energy**2 / 2
    layer_energy = (attention_energy + gated_energy) * variance / (2 * model.layer_count)
    update_energy = count_stage_layers(model)[-1] * layer_energy * min(model.hidden_size, WIDTH)
    input_energy = math.exp(2 * input_size)
    return math.sqrt(input_energy / (input_energy + update_energy))
