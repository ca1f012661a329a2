"""One stage's `UploadJudge` and honest shares, for the tests of uploads."""

import dataclasses

import torch

from stagewise.config import ModelConfig, RunConfig
from stagewise.data.sampler import Sampler
from stagewise.testing.shares import Pipeline, observe_share
from stagewise.verification.uploads import UploadJudge

CONFIG = RunConfig(model=ModelConfig(stage_count=3, layer_count=3, sequence_length=24))
GATE_NAME = "model.layers.1.mlp.gate_proj.weight"
SHARE_SIZES = (4, 1, 2, 8, 30)


class Stage:
    """The middle stage's judge. Worker `i` uploads `shares[i]`."""

    def __init__(self):
        self.pipeline = Pipeline(CONFIG)
        self.layout = self.pipeline.layouts[1]
        samples = torch.from_numpy(Sampler(CONFIG).get_samples(range(sum(SHARE_SIZES))))
        operands = self.pipeline.run_batch(samples)[1]
        self.shares = [
            self.pipeline.compute_share(operands.select_rows(rows.tolist()))
            for rows in torch.arange(len(samples)).split(SHARE_SIZES)
        ]
        self.judge = UploadJudge(self.layout, CONFIG, b"secret", None)
        self.step = self.attempt_count = 0

    def begin_attempt(self, is_retry=False):
        """Restart the judge from its encoded state. Begin the next step, unless `is_retry`."""
        self.judge = UploadJudge(self.layout, CONFIG, b"secret", self.judge.encode_state())
        self.attempt_count += 1
        self.step += not is_retry
        context = self.pipeline.create_context(1, self.attempt_count)
        return self.judge.begin_attempt(dataclasses.replace(context, step=self.step))

    def observe_shares(self, shares, codec_name="float32"):
        inspector = self.begin_attempt()
        return [
            observe_share(inspector, worker_id, share, codec_name, self.attempt_count)
            for worker_id, share in enumerate(shares)
        ]

    def run_attempt(self, shares, codec_name="float32", clean_microbatches=range(30)):
        uploads = self.observe_shares(shares, codec_name)
        verdicts = self.judge.seal_uploads(uploads)
        self.judge.end_attempt(set(clean_microbatches))
        return verdicts

    def run_until_conviction(self, shares, codec_name="float32"):
        while not self.judge.get_convictions() and self.attempt_count < 20:
            self.run_attempt(shares, codec_name)
        (conviction,) = self.judge.get_convictions()
        assert conviction.worker_id == 0
        return conviction.evidence

    def add_null_space_noise(self, share, relative_norm):
        """Add noise to the gate matrix that satisfies every identity: `Wᵀ·noise` is zero."""
        weights = self.layout.split(self.pipeline.states[1].replica)[GATE_NAME]
        basis = torch.linalg.qr(weights).Q
        noise = torch.randn(weights.shape, generator=torch.Generator().manual_seed(0))
        noise -= basis @ basis.T @ noise
        gradient = share.gradient.clone()
        noise *= relative_norm * share.gradient.norm() / noise.norm()
        self.layout.split(gradient)[GATE_NAME].add_(noise)
        return share._replace(gradient=gradient)
