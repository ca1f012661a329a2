"""Gradient products pass for honest workers, and convict for gross weight gradients."""

import functools

import pytest
import torch

from stagewise.codecs.floats import encode_floats
from stagewise.config import ModelConfig, OptimizerConfig, RunConfig
from stagewise.data.sampler import Sampler
from stagewise.model.rotation_sum import compute_rotation_sum
from stagewise.protocol.worker import PRODUCT_FLOAT_TYPE
from stagewise.testing.shares import GROSS_CORRUPTIONS, Pipeline
from stagewise.verification.uploads import UploadJudge
from stagewise.verification.uploads_products import ProductCheck, list_product_subsets

pytestmark = pytest.mark.parametrize(
    ("hidden_size", "stage_index"), [(32, 1), (96, 0), (96, 1), (160, 2)]
)


@functools.cache
def create_pipeline(hidden_size):
    """Return a model after a few steps, and each stage's operands for two samples."""
    model = ModelConfig(stage_count=3, layer_count=4, hidden_size=hidden_size, sequence_length=24)
    config = RunConfig(model=model, optimizer=OptimizerConfig(warmup_steps=2))
    pipeline, samples = Pipeline(config), torch.from_numpy(Sampler(config).get_samples(range(22)))
    for batch in samples[2:].split(4):
        pipeline.run_step(batch)
    return pipeline, pipeline.run_batch(samples[:2])


class Worker:
    """One shadow share, with the true gradient of each product."""

    def __init__(self, hidden_size, stage_index, dtype=torch.float32):
        pipeline, operands = create_pipeline(hidden_size)
        self.shares = [
            pipeline.compute_share(operands[stage_index].select_rows(rows), dtype)
            for rows in list_product_subsets(2)
        ]
        self.layout = pipeline.layouts[stage_index]
        self.replica = pipeline.states[stage_index].replica
        self.check = ProductCheck(self.layout, pipeline.config, self.replica, seed=1)
        self.judge = UploadJudge(self.layout, pipeline.config, b"secret", None)

    def encode_product(self, gradient):
        probes = self.check.multipliers, self.check.probe_count
        product = compute_rotation_sum(self.layout, self.replica, gradient, *probes)
        return encode_floats(product, PRODUCT_FLOAT_TYPE)

    def find_violations(self, payloads):
        operands, outputs, input_gradients, _ = self.shares[0]
        backward = operands.output_gradients, input_gradients
        return self.check.find_violations((operands.inputs, outputs), backward, payloads)

    def send_products(self, get_gradient):
        """Return whether the products pass."""
        payloads = [self.encode_product(get_gradient(share)) for share in self.shares]
        return self.judge.judge_products(0, self.find_violations(payloads))


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("factor", [1, 0.6, 1.4])
def test_products_without_a_gross_error_give_no_evidence(hidden_size, stage_index, dtype, factor):
    worker = Worker(hidden_size, stage_index, dtype)
    assert worker.send_products(lambda share: factor * share.gradient)
    assert not worker.judge.get_peak_evidence()


@pytest.mark.parametrize("corruption", [*GROSS_CORRUPTIONS, "repeated"])
def test_p4_products_of_two_shares_convict(hidden_size, stage_index, corruption):
    worker = Worker(hidden_size, stage_index)
    corrupt = GROSS_CORRUPTIONS.get(corruption, lambda _: worker.shares[0].gradient)
    assert not worker.send_products(corrupt)
    assert not worker.judge.get_convictions()
    assert not worker.send_products(corrupt)
    (conviction,) = worker.judge.get_convictions()
    assert "gradient product" in conviction.evidence.detail


def test_one_wrong_product_weighs_as_much_as_three(hidden_size, stage_index):
    first, second = Worker(hidden_size, stage_index), Worker(hidden_size, stage_index)
    assert not first.send_products(lambda share: (share is first.shares[1]) * 9 + share.gradient)
    assert not second.send_products(lambda share: 9 + share.gradient)
    assert first.judge.get_peak_evidence() == second.judge.get_peak_evidence() != {}


@pytest.mark.parametrize("factor", [0, 1e19, 1e30, torch.inf, torch.nan])
def test_p4_true_products_of_degenerate_hand_offs_are_violations(hidden_size, stage_index, factor):
    worker = Worker(hidden_size, stage_index)
    payloads = [worker.encode_product(share.gradient) for share in worker.shares]
    name = "input_gradients" if worker.layout.is_last else "outputs"
    share = worker.shares[0]
    worker.shares[0] = share._replace(**{name: factor * getattr(share, name)})
    assert all(worker.find_violations(payloads))


def test_malformed_products_are_violations(hidden_size, stage_index):
    worker = Worker(hidden_size, stage_index)
    non_finite = worker.encode_product(torch.nan * worker.shares[0].gradient)
    first, second = worker.find_violations([non_finite, None, b"\0"])
    assert "not finite" in first
    assert "has 1 bytes" in second
