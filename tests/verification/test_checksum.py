"""The checksum accepts honest uploads and rejects corrupted ones, without peers or a baseline."""

import functools

import numpy as np
import pytest
import torch

from stagewise.codecs.gradient import INTEGER_CODECS
from stagewise.config import ModelConfig, OptimizerConfig, RunConfig
from stagewise.data.sampler import Sampler
from stagewise.model.layout import EMBEDDING_NAME, create_layout
from stagewise.numerics import parallel
from stagewise.testing.shares import GROSS_CORRUPTIONS, Pipeline, observe_share, transmit_gradient
from stagewise.verification import checksum_gradients
from stagewise.verification.checksum import list_checkable_codecs
from stagewise.verification.uploads import UploadJudge

MODEL = ModelConfig(stage_count=3, layer_count=4, key_value_head_count=2, sequence_length=24)
CONFIG = RunConfig(model=MODEL, optimizer=OptimizerConfig(warmup_steps=5))
CODECS = ("float32", "bfloat16", *INTEGER_CODECS)
ORDINARY, OTHER = list(range(8)), list(range(8, 16))
PADDED, CONSTANT, DUPLICATED = [16], [17], [0] * 64
STAGES = pytest.mark.parametrize("stage_index", range(3))


class Setup:
    """A model after `step_count` steps, and one batch with ordinary and degenerate samples."""

    def __init__(self, config, step_count):
        self.pipeline, sampler = Pipeline(config), Sampler(config)
        for step in range(1, step_count + 1):
            sample_ids = range(100 * step, 100 * step + 8)
            self.pipeline.run_step(torch.from_numpy(sampler.get_samples(sample_ids)))
        self.samples = torch.from_numpy(sampler.get_samples(range(18)))
        self.samples[PADDED, 4:], self.samples[CONSTANT] = 0, ord(" ")

    @functools.cached_property
    def operands(self):
        return self.pipeline.run_batch(self.samples)

    def compute_share(self, stage_index, rows=ORDINARY, dtype=torch.float32):
        return self.pipeline.compute_share(self.operands[stage_index].select_rows(rows), dtype)

    def observe(self, share, codec_name="float32"):
        layout = share.operands.layout
        judge = UploadJudge(layout, self.pipeline.config, b"secret", None)
        inspector = judge.begin_attempt(self.pipeline.create_context(layout.stage_index, 0))
        return observe_share(inspector, 0, share, codec_name, seed=1)

    def find_violation(self, share, edit_tensors):
        """Return the violation after `edit_tensors(gradients, weights)` has changed the upload."""
        layout, gradient = share.operands.layout, share.gradient.clone()
        weights = self.pipeline.states[layout.stage_index].replica
        edit_tensors(layout.split(gradient), layout.split(weights))
        return self.observe(share._replace(gradient=gradient)).violation or ""


def has_passed_checksum(upload):
    return upload.is_confirmed and not upload.is_refuted


@pytest.fixture(scope="module", params=[0, 25], ids=["step_0", "step_25"])
def setup(request):
    return Setup(CONFIG, request.param)


@STAGES
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_honest_uploads_pass_under_every_codec(setup, stage_index, dtype):
    for rows in ([0], ORDINARY, PADDED, CONSTANT, DUPLICATED):
        share = setup.compute_share(stage_index, rows, dtype)
        for codec_name in CODECS:
            upload = setup.observe(share, codec_name)
            assert has_passed_checksum(upload), (rows, codec_name, upload.violation)


@STAGES
@pytest.mark.parametrize("corruption", GROSS_CORRUPTIONS)
def test_gross_corruptions_are_violations(setup, stage_index, corruption):
    for rows in ([0], ORDINARY):
        share = setup.compute_share(stage_index, rows)
        corrupted = share._replace(gradient=GROSS_CORRUPTIONS[corruption](share))
        for codec_name in ("float32", "int4", "int2", "int1"):
            assert setup.observe(corrupted, codec_name).violation, (rows, codec_name)


@STAGES
def test_share_of_256_microbatches_is_judged_like_a_small_one(setup, stage_index):
    share = setup.compute_share(stage_index, (ORDINARY + OTHER) * 16, torch.bfloat16)
    assert has_passed_checksum(setup.observe(share, "int1"))
    doubled = share._replace(gradient=2 * share.gradient)
    assert setup.observe(doubled, "int1").is_refuted
    # At this width, `auto` gives the last stage at least 2 bits.
    assert setup.observe(doubled, "int2" if share.operands.layout.is_last else "int1").violation
    judge = UploadJudge(share.operands.layout, CONFIG, b"secret", None)
    for attempt_number in range(4):
        inspector = judge.begin_attempt(setup.pipeline.create_context(stage_index, attempt_number))
        upload = observe_share(inspector, 0, doubled, "int1", seed=attempt_number)
        assert not judge.seal_uploads([upload])[0].is_accepted
    assert judge.get_convictions()


@STAGES
def test_gradient_of_other_microbatches_is_a_violation(setup, stage_index):
    share = setup.compute_share(stage_index, [0, 1])
    for rows, codec_name in (([8, 9], "int1"), ([0, 1, 2], "int8"), ([0], "int8")):
        gradient = setup.compute_share(stage_index, rows).gradient
        assert setup.observe(share._replace(gradient=gradient), codec_name).violation, rows


@pytest.mark.parametrize(
    ("stage_index", "field"),
    [(0, "outputs"), (1, "outputs"), (1, "input_gradients"), (2, "input_gradients")],
)
def test_corrupted_hand_offs_are_violations(setup, stage_index, field):
    share = setup.compute_share(stage_index)
    honest = getattr(share, field)
    noise = torch.randn(honest.shape, generator=torch.Generator().manual_seed(0)) * honest.std()
    stale = getattr(setup.compute_share(stage_index, OTHER), field)
    for corrupted in (2 * honest, -honest, noise, stale):
        assert setup.observe(share._replace(**{field: corrupted}), "int2").violation


@pytest.mark.parametrize("value", [torch.nan, torch.inf, 1e30])
@pytest.mark.parametrize("codec_name", ["float32", "int1"])
def test_non_finite_values_are_violations(setup, value, codec_name):
    share = setup.compute_share(1)
    outputs = share.outputs.clone()
    outputs[0, 0, 0] = value
    assert setup.observe(share._replace(outputs=outputs), codec_name).violation
    share.gradient[0] = value
    assert setup.observe(share, codec_name).violation


def test_gradient_for_an_unassigned_token_is_a_violation(setup):
    def add_row(gradients, _):
        gradients[EMBEDDING_NAME][255, 0] = 1e-6

    assert "embedding rows" in setup.find_violation(setup.compute_share(0), add_row)


def test_scale_identities_expose_what_the_rotation_identity_cannot(setup):
    def add_weights(gradients, weights):
        for name, gradient in gradients.items():
            gradient += 0.3 * gradient.norm() / weights[name].norm() * weights[name]

    def negate_gains(gradients, _):
        gradients["model.layers.2.post_attention_layernorm.weight"].neg_()

    def remove_null_space(gradients, weights):
        name = "model.layers.2.mlp.up_proj.weight"
        basis = torch.linalg.qr(weights[name]).Q
        gradients[name].copy_(basis @ basis.T @ gradients[name])

    for edit_tensors in (add_weights, negate_gains, remove_null_space):
        assert "scale residual" in setup.find_violation(setup.compute_share(1), edit_tensors)


@pytest.mark.parametrize("factor", [0, 3])
def test_reported_losses_must_fit_the_gradient_of_the_head(setup, factor):
    share = setup.compute_share(2)
    upload = setup.observe(share._replace(outputs=factor * share.outputs), "int1")
    assert "reported loss" in upload.violation


def test_zero_output_gradients_and_a_zero_upload_pass(setup):
    operands = setup.operands[1].select_rows(ORDINARY)
    operands = operands._replace(output_gradients=0 * operands.output_gradients)
    assert has_passed_checksum(setup.observe(setup.pipeline.compute_share(operands), "int1"))


def test_rounding_errors_that_add_while_the_gradients_cancel_are_not_evidence():
    """Near an optimum, with collapsed activations: few distinct gradients whose sum is zero."""
    setup, generator = Setup(CONFIG, 0), torch.Generator().manual_seed(0)
    operands = setup.operands[1].select_rows([0] * 256)
    inputs = torch.randn(64, generator=generator).expand_as(operands.inputs)
    choices = torch.randn(8, 64, generator=generator)
    indices = torch.arange(8).repeat_interleave(32 * 24).view(256, 24)
    gradients = (choices - 0.999 * choices.mean(0))[indices]
    operands = operands._replace(inputs=inputs.clone(), output_gradients=gradients)
    upload = setup.observe(setup.pipeline.compute_share(operands))
    assert has_passed_checksum(upload)
    assert upload.slope.deviation == 0


def test_massive_activations_and_zero_gains_are_not_violations():
    model = ModelConfig(
        stage_count=3, layer_count=3, hidden_size=192, head_count=6, sequence_length=24
    )
    setup = Setup(RunConfig(model=model), 0)
    first, middle = (
        layout.split(state.replica)
        for layout, state in zip(setup.pipeline.layouts[:2], setup.pipeline.states, strict=False)
    )
    first[EMBEDDING_NAME][ord(" "), :2] = torch.tensor([500.0, -200.0])
    middle["model.layers.1.input_layernorm.weight"][:3] = torch.tensor([1e-3, 0.0, 5.0])
    for stage_index in range(3):
        share = setup.compute_share(stage_index, dtype=torch.bfloat16)
        for codec_name in CODECS:
            assert has_passed_checksum(setup.observe(share, codec_name)), (stage_index, codec_name)
        assert setup.observe(share._replace(gradient=2 * share.gradient), "int4").violation


def test_model_with_one_stage_has_no_hand_offs_but_still_rejects_noise():
    setup = Setup(RunConfig(model=ModelConfig(stage_count=1, layer_count=2)), 0)
    share = setup.compute_share(0)
    noisy = share._replace(gradient=GROSS_CORRUPTIONS["matched noise"](share))
    for codec_name in ("float32", "int2"):
        assert has_passed_checksum(setup.observe(share, codec_name))
        assert setup.observe(noisy, codec_name).violation


@pytest.mark.parametrize(
    ("hidden_size", "middle_codec", "last_codec"),
    [(16, "int2", "int8"), (32, "int1", "int4"), (64, "int0.5", "int2"), (256, "int0.5", "int1")],
)
def test_narrow_models_need_more_precise_codecs(hidden_size, middle_codec, last_codec):
    model = ModelConfig(stage_count=3, hidden_size=hidden_size)
    codecs = [list_checkable_codecs(create_layout(model, index))[0] for index in (1, 2)]
    assert codecs == [middle_codec, last_codec]


@STAGES
@pytest.mark.parametrize(("hidden_size", "intermediate_size"), [(24, 50), (136, 203)])
def test_tiles_and_threads_do_not_change_the_result(
    monkeypatch, stage_index, hidden_size, intermediate_size
):
    model = ModelConfig(
        stage_count=3,
        layer_count=3,
        hidden_size=hidden_size,
        intermediate_size=intermediate_size,
        sequence_length=24,
    )
    setup = Setup(RunConfig(model=model), 0)
    share = setup.compute_share(stage_index)
    share = share._replace(gradient=transmit_gradient(share, "int8", seed=0))
    expected = setup.observe(share)
    monkeypatch.setattr(checksum_gradients, "create_grid", checksum_gradients.BlockGrid)
    monkeypatch.setattr(checksum_gradients, "TILE_SIZE", 100)
    monkeypatch.setattr(checksum_gradients, "TASK_SIZE", 300)
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 1)
    monkeypatch.setattr(parallel, "_task_thread_count", 3)
    actual = setup.observe(share)
    assert has_passed_checksum(expected)
    assert actual.rotation.energy_ratio == pytest.approx(expected.rotation.energy_ratio, rel=1e-3)
    np.testing.assert_allclose(actual.residuals, expected.residuals, atol=1e-3)
    np.testing.assert_allclose(actual.log_norms, expected.log_norms, atol=1e-5)


@pytest.mark.parametrize("codec_name", ["int0.5", "int1", "int2"])
def test_gradient_aligned_with_the_weights_has_ordinary_scale_residuals(codec_name):
    """A multiple of the weights satisfies the identities if both sides have equal norms."""
    setup = Setup(RunConfig(model=ModelConfig(stage_count=3, layer_count=3, hidden_size=256)), 0)
    share = setup.compute_share(1, [0])
    layout, gradient = share.operands.layout, share.gradient.clone()
    weights, tensors = layout.split(setup.pipeline.states[1].replica), layout.split(gradient)
    for name, dimension in (("v_proj", 1), ("o_proj", 0)):
        name = f"model.layers.1.self_attn.{name}.weight"
        direction = weights[name] / weights[name].square().sum(dimension, keepdim=True)
        tensors[name] += share.gradient.norm() * direction
    assert setup.observe(share._replace(gradient=gradient), codec_name).energy_scores[1] < 2


def test_p5_negligible_gradient_may_underflow_to_zero():
    setup = Setup(CONFIG, 0)
    operands = setup.operands[1].select_rows(ORDINARY)
    faint = operands._replace(output_gradients=1e-12 * operands.output_gradients)
    share = setup.pipeline.compute_share(faint)
    assert not setup.observe(share._replace(gradient=0 * share.gradient)).is_refuted


@pytest.mark.parametrize("codec_name", ["int2", "int8"])
def test_p5_layer_below_the_range_of_the_scale_codes_is_not_refuted(codec_name):
    setup = Setup(CONFIG, 0)
    layout, replica = setup.pipeline.layouts[1], setup.pipeline.states[1].replica
    operands = setup.operands[1].select_rows(ORDINARY)
    operands = operands._replace(output_gradients=1e6 * operands.output_gradients)
    name = next(name for name in layout.shapes if "down_proj" in name)
    layout.split(replica)[name].mul_(1e-12)
    assert not setup.observe(setup.pipeline.compute_share(operands), codec_name).is_refuted


def test_small_layer_beside_large_ones_keeps_its_scale_identities():
    """The floor of the variances must not hide a layer with about 1e-6 of the mean variance."""
    setup = Setup(CONFIG, 0)
    layout, replica = setup.pipeline.layouts[1], setup.pipeline.states[1].replica
    name = next(name for name in layout.shapes if "down_proj" in name)
    layout.split(replica)[name].mul_(1e-3)
    share = setup.compute_share(1)
    assert not setup.observe(share).is_refuted
    layout.split(share.gradient)[name.replace("down_proj", "up_proj")].neg_()
    assert setup.observe(share).energy_scores[3] > 5
