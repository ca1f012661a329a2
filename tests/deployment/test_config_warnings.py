"""The warnings of `stagewise init`."""

import pytest

from tests.cluster import invoke_command


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ([], None),
        (["training.microbatch_count=10"], "corpus.txt 10.0 times"),
        (["model.vocabulary_size=32000"], "256 of model.vocabulary_size = 32000"),
        (["optimizer.decay_steps=100"], "the last 900 steps have the final learning rate"),
        (["optimizer.decay_steps=100", "optimizer.restart_steps=100"], None),
    ],
)
def test_init_warns_of_settings_that_waste_the_run(tmp_path, overrides, expected):
    (tmp_path / "corpus.txt").write_text("x" * 64_000)
    defaults = [f"data.sources={tmp_path / 'corpus.txt'}", "data.validation_fraction=0"]
    options = [f"--set={text}" for text in [*defaults, "training.microbatch_count=1", *overrides]]
    warnings = invoke_command("init", tmp_path / "run", *options).split("Warning: ")[1:]
    assert len(warnings) == (expected is not None)
    assert all(expected in warning for warning in warnings)
