import pytest

from stagewise.config import OptimizerConfig
from stagewise.deployment.configuration.run_file import load_config, read_stored_config
from stagewise.training.schedule import compute_learning_rate, compute_step_rate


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


@pytest.mark.parametrize("preset", [None, "tiny", "home"])
@pytest.mark.parametrize("step_count", [10, 300, 50_000])
def test_default_schedule_of_a_new_run_fits_its_step_count(preset, step_count):
    overrides = [f"training.step_count={step_count}", "training.max_steps_in_flight=1"]
    config = load_config(preset=preset, overrides=overrides)
    rates = [compute_step_rate(config, step) for step in range(step_count + 1)]
    peak_rate = config.optimizer.learning_rate
    assert rates[min(20, step_count // 5) - 1] == pytest.approx(peak_rate)
    assert rates[-2] > rates[-1] == pytest.approx(0.02 * peak_rate)


def test_stored_run_that_omits_the_keys_keeps_its_schedule_and_masks(tmp_path):
    (path := tmp_path / "run.toml").write_text("training.step_count = 10")
    config = load_config(overrides=["training.step_count=20"], base=read_stored_config(path))
    assert (config.optimizer.warmup_steps, config.optimizer.decay_steps) == (20, 1000)
    assert config.data.mask_documents is False
