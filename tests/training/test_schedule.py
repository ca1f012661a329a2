import pytest

from stagewise.config import OptimizerConfig
from stagewise.training.schedule import compute_learning_rate


@pytest.mark.parametrize(
    ("step", "expected"), [(0, 0.1), (9, 1.0), (60, 0.6), (110, 0.2), (199, 0.2), (200, 0.1)]
)
def test_schedule_warms_up_decays_and_restarts(step, expected):
    config = OptimizerConfig(
        learning_rate=1.0,
        warmup_steps=10,
        decay_steps=110,
        final_learning_rate_fraction=0.2,
        restart_steps=200,
    )
    assert compute_learning_rate(config, step) == pytest.approx(expected)


def test_schedule_without_warmup_starts_at_the_peak():
    config = OptimizerConfig(learning_rate=1.0, warmup_steps=0)
    assert compute_learning_rate(config, 0) == pytest.approx(1.0)


def test_rate_falls_with_the_square_root_of_the_depth():
    rates = [compute_learning_rate(OptimizerConfig(), 500, depth) for depth in (1, 4)]
    assert rates[1] == pytest.approx(rates[0] / 2)


@pytest.mark.parametrize(
    ("shape", "remaining_fraction"), [("cosine", 0.853553), ("linear", 0.75), ("sqrt", 0.5)]
)
def test_rate_is_constant_until_a_late_decay(shape, remaining_fraction):
    config = OptimizerConfig(
        learning_rate=1.0,
        warmup_steps=10,
        decay_start_step=800,
        decay_shape=shape,
        final_learning_rate_fraction=0.1,
    )
    rates = [compute_learning_rate(config, step) for step in (4, 10, 500, 800, 850, 1000, 5000)]
    assert rates == pytest.approx([0.5, 1, 1, 1, 0.1 + 0.9 * remaining_fraction, 0.1, 0.1])
