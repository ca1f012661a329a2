"""The loss of compressed, overlapped training, against that of dense, synchronous training."""

import json

import pytest

from benchmarks.training.convergence import Simulation
from tests.cluster import create_config

DEFAULT_CODECS = ["hand_off=int6", "weight_gradient=auto", "weights=int0.5"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Noisy uploads and the lower rate for stale gradients slow down a short run.",
)
def test_validation_loss_is_within_2_percent_of_dense_muon(capsys):
    def measure_loss(uploads, overrides):
        Simulation(create_config(overrides, steps=200, stage_count=2), uploads, 1).run_process(0)
        *_, loss = json.loads(capsys.readouterr().out.splitlines()[-1])["validation_loss"].values()
        return loss

    dense_loss = measure_loss(["float32:16"], ["training.max_steps_in_flight=1"])
    overrides = [f"compression.{item}" for item in DEFAULT_CODECS]
    assert measure_loss(["int2:8", "int1:8"], overrides) < 1.02 * dense_loss
