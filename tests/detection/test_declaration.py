"""For each codec, the challenge accepts honest uploads, and binds their decoded values."""

import contextlib

import numpy as np
import pytest
import torch

from stagewise.codecs.gradient import INTEGER_CODECS
from stagewise.codecs.scales import STEP_SHIFT
from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.detection.audits.claims import TOLERANCE
from stagewise.detection.audits.measurements import (
    compute_projection_unit,
    derive_projection_key,
    project_coordinates,
)
from stagewise.detection.audits.sampling import STAGE_RMS_FRACTION, draw_upload_sample
from stagewise.detection.uploads.comparison import measure_upload_error
from stagewise.detection.uploads.declaration import InconsistentUploadError, declare_values
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.verifier.attempt.challenge import draw_challenge
from stagewise.verifier.attempt.tasks import EncodedGradient
from stagewise.worker import audits
from stagewise.worker.audits import GradientSampler

pytestmark = pytest.mark.filterwarnings("error")
CODEC_CASES = pytest.mark.parametrize("codec_name", ["float32", "bfloat16", *INTEGER_CODECS])
MIN_FORGED_ERROR, MAX_ACCEPTED_FRACTION, FORGERY_COUNT = 0.5, 0.01, 200


def create_codecs(stage_index=1, **fields):
    return StageCodecs(create_layout(ModelConfig(**fields), stage_index), CompressionConfig())


def draw_gradient(codec, generator):
    shape = codec.block_count, codec.block_size
    sizes = generator.lognormal(sigma=generator.uniform(0, 2), size=(shape[0], 1))
    return torch.from_numpy(sizes * generator.standard_normal(shape)).float().flatten()


def draw_upload(codecs, codec, payload, seed):
    return draw_challenge(codecs, [], EncodedGradient(codec.name, seed, memoryview(payload)), seed)


def is_declaration_confirmed(codecs, upload, declared, gradient):
    """The worker answers for the gradient `declared`, and an auditor computes `gradient`."""
    challenge = upload.sample.coordinates
    declaration = declare_values(codecs.layout, upload.codec, declared, upload.payload, challenge)
    try:
        sample = upload.check_declaration(declaration.values, declaration.peak_columns)
    except InconsistentUploadError:
        return False
    key = derive_projection_key(sample, declaration.values.tobytes())
    claimed = project_coordinates(declaration.values, sample, key)
    values = GradientSampler(codecs, sample).sample_gradient(gradient)
    error = np.abs(claimed - project_coordinates(values, sample, key)).max()
    return error <= TOLERANCE * compute_projection_unit(claimed)


def is_payload_confirmed(codecs, upload, gradient):
    """The worker does not answer, and an auditor computes `gradient`."""
    measurements = None
    for _ in range(2):
        sample, claim = upload.create_payload_claim(0, measurements)
        measurements = GradientSampler(codecs, sample).measure_values(gradient)
        if not claim.compute_deviation(measurements) <= TOLERANCE:
            return False
    return True


def forge_payload(codec, gradient, generator, seed):
    """Return a payload with forged values or forged fields, and a gradient that may fit it."""
    blocks = gradient.clone().view(-1, codec.block_size)
    order = blocks.norm(dim=1).argsort(descending=True).numpy()[1:]
    order = [order, order[::-1].copy(), generator.permutation(order)][generator.integers(3)]
    rows = order[: round(len(order) ** generator.random())]
    factor = 2 ** (generator.choice([-1, 1]) * 2 ** generator.uniform(-1, 5))
    kind = generator.integers(7 if codec.name in INTEGER_CODECS else 4)
    blocks[rows] = [0, -1, factor][min(kind, 2)] * blocks[rows].roll(int(kind == 3), 1)
    payload = bytearray(codec.encode(gradient if kind > 3 else blocks.flatten(), seed))
    if kind > 3:  # Only the scales change, with the true, the smallest or random steps and codes.
        scales = codec._decode_scales(memoryview(payload))
        scales[rows] *= factor
        payload[: codec._scales.payload_size] = codec._scales.encode(scales, seed)
        fields = np.frombuffer(payload, np.uint8)[codec._scales.payload_size :]
        if kind == 5 and codec._has_steps:
            fields[rows] = (scales.view(np.int32)[rows] >> STEP_SHIFT) - 127
        if kind == 6:
            fields[generator.integers(len(fields), size=len(rows))] ^= 0xFF
    return bytes(payload), blocks.flatten()


@CODEC_CASES
def test_distant_payload_is_rejected_whatever_the_worker_declares(codec_name):
    """A payload that is half its norm from the honest one passes at most 1 audit in 100."""
    codecs, generator = create_codecs(), np.random.default_rng(0)
    codec, seed, accepted_count = codecs.get_gradient_codec(codec_name), 0, 0
    while seed < FORGERY_COUNT:
        gradient = draw_gradient(codec, generator)
        honest = codec.decode(codec.encode(gradient, seed), seed)
        payload, forged = forge_payload(codec, gradient, generator, seed)
        if (decoded := codec.decode(payload, seed)).dist(honest) < MIN_FORGED_ERROR * honest.norm():
            continue
        with contextlib.suppress(InconsistentUploadError):
            upload = draw_upload(codecs, codec, payload, seed)
            declarations = gradient, forged, 0 * gradient, gradient + TOLERANCE / 10 * decoded
            accepted_count += is_payload_confirmed(codecs, upload, gradient) or any(
                is_declaration_confirmed(codecs, upload, item, gradient) for item in declarations
            )
        seed += 1
    assert accepted_count <= MAX_ACCEPTED_FRACTION * FORGERY_COUNT


@pytest.mark.parametrize("codec_name", ["float32", "int1", "int8"])
def test_dominant_row_of_a_large_upload_cannot_be_left_out(codec_name):
    codecs = create_codecs(hidden_size=256, intermediate_size=1024)
    codec = codecs.get_gradient_codec(codec_name)
    gradient = torch.randn(
        codecs.layout.parameter_count, generator=torch.Generator().manual_seed(0)
    )
    forged = gradient.clone()
    gradient[2560:2816] *= 100
    for seed in range(10):
        upload = draw_upload(codecs, codec, codec.encode(forged, seed), seed)
        assert not is_declaration_confirmed(codecs, upload, gradient, gradient)


@CODEC_CASES
@pytest.mark.parametrize("hidden_size", [8, 16, 64, 262])
@pytest.mark.parametrize(("stage_index", "width"), [(1, 3), (15, 12)])
def test_honest_upload_is_confirmed(codec_name, hidden_size, stage_index, width):
    codecs = create_codecs(
        stage_index, hidden_size=hidden_size, intermediate_size=width, head_count=1
    )
    codec, generator = codecs.get_gradient_codec(codec_name), np.random.default_rng(0)
    blocks = generator.standard_normal((codec.block_count, codec.block_size))
    factors = {
        "zeros": 0,
        "constant": 1 / blocks,
        "heavy tails": generator.standard_cauchy(blocks.shape),
        "sparse blocks": generator.random(blocks.shape) < 1 / codec.block_size,
        "zero blocks": generator.random((len(blocks), 1)) < 0.01,
        "massive channel": 1 + 1e6 * (np.arange(codec.block_size) == 1),
        "massive block": 1 + 1e12 * (np.arange(len(blocks)) == 9)[:, None],
        "underflow": 10 ** generator.uniform(-25, 3, (len(blocks), 1)),
    }
    for seed, (name, factor) in enumerate(factors.items()):
        gradient = torch.from_numpy(blocks * factor).float().flatten()
        upload = draw_upload(codecs, codec, codec.encode(gradient, seed), seed)
        assert is_declaration_confirmed(codecs, upload, gradient, gradient), name
        assert is_payload_confirmed(codecs, upload, gradient * (1 + TOLERANCE / 100)), name
        errors = torch.from_numpy(generator.standard_normal(len(gradient), np.float32))
        repeated = gradient * (1 + TOLERANCE / 2 * errors)
        assert measure_upload_error(codec, upload.payload, seed, repeated) <= TOLERANCE, name


@pytest.mark.parametrize("stage_index", [0, 1, 15])
@pytest.mark.parametrize("uses_alternate_kernels", [False, True])
def test_selected_blocks_give_the_values_of_the_whole_gradient(
    stage_index, uses_alternate_kernels, monkeypatch
):
    monkeypatch.setattr(audits, "MAX_SELECTED_FRACTION", 1)
    codecs, generator = create_codecs(stage_index), torch.Generator().manual_seed(0)
    executor = StageExecutor(codecs.layout, "cpu", uses_alternate_kernels)
    executor.load_weights(0.1 * torch.randn(codecs.layout.parameter_count, generator=generator))
    tokens, hidden = torch.arange(256).view(4, 64), torch.randn(4, 64, 64, generator=generator)
    keys, codec = [0, 1, 2, 3], codecs.get_gradient_codec("int2")
    executor.run_forward(keys, hidden if stage_index else tokens, tokens)
    executor.run_backward(keys, hidden.flip(0))
    gradient = executor.compute_weight_gradient(keys)
    payload = memoryview(codec.encode(gradient, 0))
    sample = draw_upload_sample(codecs.layout, codec, payload, 0, 0)
    sampler = GradientSampler(codecs, sample.coordinates)
    with executor.select_blocks(sampler.blocks):
        selection = executor.compute_weight_gradient(keys)
    assert len(selection) < len(gradient)
    for measure in (sampler.sample_gradient, sampler.measure_values):
        expected = measure(gradient)
        np.testing.assert_allclose(measure(selection), expected, atol=1e-5 * np.abs(expected).max())


def test_forged_embedding_row_of_a_rare_token_is_rejected():
    codecs, generator = create_codecs(0, vocabulary_size=20_000), torch.Generator().manual_seed(0)
    codec, inputs = codecs.get_gradient_codec("int1"), encode_tokens(np.arange(64)[None])
    gradient = torch.randn(codecs.layout.parameter_count, generator=generator)
    gradient[64 * 64 : 64 * 20_000], gradient[:64] = 0, gradient[:64] / 10
    forged = torch.cat((-gradient[:64], gradient[64:]))
    for seed in range(5):
        encoded = EncodedGradient("int1", seed, memoryview(codec.encode(forged, seed)))
        upload = draw_challenge(codecs, inputs, encoded, seed)
        assert not is_declaration_confirmed(codecs, upload, gradient, gradient)


@CODEC_CASES
@pytest.mark.parametrize("factor", [-1, 0, 0.7, 1.4, 1e6])
def test_one_forged_block_of_a_large_upload_is_rejected(codec_name, factor):
    codecs = create_codecs(hidden_size=256, intermediate_size=1024)
    codec, generator = codecs.get_gradient_codec(codec_name), torch.Generator().manual_seed(0)
    gradient = torch.randn(codecs.layout.parameter_count, generator=generator)
    for seed, block in enumerate([20, 1024, codec.block_count - 1]):
        forged = gradient.clone()
        forged.view(-1, codec.block_size)[block] *= factor
        assert measure_upload_error(codec, codec.encode(forged, seed), seed, gradient) > TOLERANCE


@pytest.mark.parametrize(("error", "is_rejected"), [(1.5e-3, False), (1.7e-3, True)])
def test_tolerance_of_a_single_block(error, is_rejected):
    codec = create_codecs().get_gradient_codec("float32")
    gradient = torch.ones(codec.block_count * codec.block_size)
    payload = codec.encode(gradient, 0)
    gradient[: codec.block_size] += error
    assert (measure_upload_error(codec, payload, 0, gradient) > TOLERANCE) == is_rejected


@CODEC_CASES
def test_block_of_zeros_cannot_be_replaced(codec_name):
    codec = create_codecs().get_gradient_codec(codec_name)
    gradient = torch.ones(codec.block_count * codec.block_size)
    payload = codec.encode(gradient, 0)
    gradient[: codec.block_size] = 0
    assert measure_upload_error(codec, payload, 0, gradient) > TOLERANCE


@CODEC_CASES
def test_accepted_payload_is_close_to_the_honest_one_in_every_block(codec_name):
    """Values within the tolerance can change a scale by one code, and a few levels by one."""
    codec, generator = create_codecs().get_gradient_codec(codec_name), np.random.default_rng(0)
    rejected_count = 0
    for seed in range(FORGERY_COUNT):
        gradient = draw_gradient(codec, generator)
        payload = bytearray(codec.encode(gradient, seed))
        honest = codec.decode(payload, seed).view(-1, codec.block_size)
        if seed % 2:
            payload[generator.integers(len(payload))] = generator.integers(256)
        else:
            payload, _ = forge_payload(codec, gradient, generator, seed)
        if measure_upload_error(codec, payload, seed, gradient) <= TOLERANCE:
            errors = (codec.decode(payload, seed).view_as(honest) - honest).norm(dim=1)
            norms = honest.norm(dim=1)
            units = norms + STAGE_RMS_FRACTION * norms.square().mean().sqrt()
            assert (errors / units).max() <= 0.01 + codec.relative_error / 2
        else:
            rejected_count += 1
    assert rejected_count > FORGERY_COUNT / 2
