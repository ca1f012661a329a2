"""Verdicts, clipping and convictions for uploads."""

import re

import msgspec
import pytest
import torch

from stagewise.data.sampler import Sampler
from stagewise.testing.shares import GROSS_CORRUPTIONS, observe_share
from stagewise.verification import influence
from stagewise.verification.checksum_rotation import RotationResidual, Slope
from stagewise.verification.influence import CLIP_FACTOR, MAX_CLIP_DEBT
from stagewise.verification.uploads import CHECKS, SUPPRESSION_SCALE, UploadJudge, UploadVerdict
from tests.verification.upload_stage import CONFIG, GATE_NAME, Stage


@pytest.fixture
def stage():
    return Stage()


@pytest.mark.parametrize("worker_count", [1, 2, 5])
@pytest.mark.parametrize("codec_name", ["float32", "int1"])
def test_honest_uploads_of_unequal_shares_are_accepted_unclipped(stage, worker_count, codec_name):
    for _ in range(5):
        verdicts = stage.run_attempt(stage.shares[-worker_count:], codec_name)
        assert verdicts == [UploadVerdict(True)] * worker_count
    assert all(fraction < 0.3 for _, fraction in stage.judge.get_peak_evidence().values())


@pytest.mark.parametrize("corruption", GROSS_CORRUPTIONS)
def test_only_worker_of_a_stage_is_convicted_in_three_attempts(stage, corruption):
    share = stage.shares[0]
    corrupted = share._replace(gradient=GROSS_CORRUPTIONS[corruption](share))
    evidence = stage.run_until_conviction([corrupted], "int1")
    assert (stage.attempt_count, evidence.check) == (3, "weight gradient checksum")
    assert "above the limit" in evidence.detail
    stage.judge.forget_worker(0)
    assert not stage.judge.get_convictions()


def test_upload_counts_once_over_the_rounds_of_an_attempt(stage):
    negated = stage.shares[0]._replace(gradient=-stage.shares[0].gradient)
    uploads = stage.observe_shares([negated, *stage.shares[1:]])
    for _ in range(3):
        verdicts = stage.judge.seal_uploads(uploads)
        assert [verdict.is_accepted for verdict in verdicts] == [False, True, True, True, True]
    assert not stage.judge.get_convictions()
    assert stage.judge.seal_uploads([]) == []


def test_shadow_uploads_convict_after_their_attempt_has_ended(stage):
    doubled = stage.shares[0]._replace(gradient=2 * stage.shares[0].gradient)
    for _ in range(3):
        hostile, honest = stage.observe_shares([doubled, stage.shares[1]], "int2")
        stage.run_attempt([])
        assert not stage.judge.judge_shadow(hostile)
        assert stage.judge.judge_shadow(honest)
    assert [conviction.worker_id for conviction in stage.judge.get_convictions()] == [0]


@pytest.mark.parametrize(("age_attempts", "expected_ids"), [(2, []), (3, [0])])
def test_p4_two_violations_convict_a_worker_whose_shadow_shares_are_slow(
    stage, age_attempts, expected_ids
):
    doubled = stage.shares[0]._replace(gradient=2 * stage.shares[0].gradient)
    for _ in range(2):
        for upload in stage.observe_shares([doubled, stage.shares[1]], "int2"):
            stage.judge.judge_shadow(upload, age_attempts)
    assert [conviction.worker_id for conviction in stage.judge.get_convictions()] == expected_ids


@pytest.mark.parametrize(
    ("factor", "is_accepted", "check"),
    [(1.07, True, "too large"), (1.12, False, "too large"), (0.45, False, "too small")],
)
def test_bias_that_is_not_gross_accumulates(stage, factor, is_accepted, check):
    scaled = stage.shares[0]._replace(gradient=factor * stage.shares[0].gradient)
    assert stage.run_attempt([scaled], "int1")[0].is_accepted == is_accepted
    assert check in stage.run_until_conviction([scaled], "int1").check


@pytest.mark.parametrize(("factor", "is_accepted"), [(0.93, True), (0.88, False), (0.55, False)])
def test_p5_small_shortfall_counts_only_as_a_rejection(stage, factor, is_accepted):
    stage.run_attempt(stage.shares[:1])  # Without a reference norm, a rejection weighs more.
    scaled = stage.shares[0]._replace(gradient=factor * stage.shares[0].gradient)
    verdicts = [stage.run_attempt([scaled], "int1")[0] for _ in range(20)]
    assert all(verdict.is_accepted for verdict in verdicts) == is_accepted
    peaks = list(stage.judge.get_peak_evidence().values())
    assert [check for check, _ in peaks] == ([] if is_accepted else ["weight gradient unconfirmed"])
    assert all(fraction < 0.4 for _, fraction in peaks)


def test_p5_shortfall_that_rounding_can_explain_is_not_too_small(stage):
    scaled = stage.shares[0]._replace(gradient=0.45 * stage.shares[0].gradient)
    (upload,) = stage.observe_shares([scaled])
    assert upload.is_far_too_small
    upload.rotation.max_rounding_deviation = 0.4
    assert not upload.is_far_too_small


def test_constant_offset_below_the_codec_noise_accumulates(stage):
    share = stage.shares[0]
    offset = 0.4 * GROSS_CORRUPTIONS["matched noise"](share)
    shifted = share._replace(gradient=share.gradient + offset)
    assert stage.run_attempt([shifted], "int1")[0].is_accepted
    assert "residual drift" in stage.run_until_conviction([shifted], "int1").check


@pytest.mark.parametrize(("hostile_count", "suppressed_count"), [(0, 0), (3, 3), (7, 0)])
def test_null_space_drift_is_suppressed_and_convicts_nobody(stage, hostile_count, suppressed_count):
    sampler, sizes = Sampler(CONFIG), [2, 2, 2, 2, 2, 2, 2, 1, 1, 2, 3, 12]
    for attempt in range(25):
        samples = sampler.get_samples(range(33 * attempt, 33 * (attempt + 1)))
        operands = stage.pipeline.run_batch(torch.from_numpy(samples))[1]
        shares = [
            stage.pipeline.compute_share(operands.select_rows(rows.tolist()))
            for rows in torch.arange(33).split(sizes)
        ]
        shares[:hostile_count] = [
            stage.add_null_space_noise(s, 1.0) for s in shares[:hostile_count]
        ]
        verdicts = stage.run_attempt(shares)
    suppressed = [0 < item.scales.get(GATE_NAME, 1) <= SUPPRESSION_SCALE for item in verdicts]
    assert suppressed == [True] * suppressed_count + [False] * (12 - suppressed_count)
    assert not stage.judge.get_convictions()


@pytest.mark.parametrize("relative_norm", [3, 10, 100, 10_000])
def test_null_space_noise_does_not_hide_a_missing_gradient(stage, relative_norm):
    share = stage.shares[0]
    noise = stage.add_null_space_noise(share, relative_norm).gradient - share.gradient
    stage.run_until_conviction([share._replace(gradient=noise)], "int1")


def test_large_tensor_that_passes_the_checksum_is_clipped_and_convicted(stage):
    hostile = stage.add_null_space_noise(stage.shares[0], relative_norm=10)
    hostile_norm, honest_norm = (
        stage.layout.split(share.gradient)[GATE_NAME].norm() for share in (hostile, stage.shares[0])
    )
    for allowance in (1 + MAX_CLIP_DEBT, 1, 1):  # The first upload uses the whole allowance.
        verdict, *others = stage.run_attempt([hostile, *stage.shares[1:]])
        assert others == [UploadVerdict(True)] * 4
        assert verdict.is_accepted
        assert list(verdict.scales) == [GATE_NAME]
        assert verdict.scales[GATE_NAME] * hostile_norm / honest_norm < 2 * CLIP_FACTOR * allowance
    assert stage.run_until_conviction([hostile, *stage.shares[1:]]).check == "weight gradient norm"


def test_norm_counts_more_where_the_second_moment_is_small(stage):
    hostile = stage.add_null_space_noise(stage.shares[0], relative_norm=10)
    stage.layout.split(hostile.gradient)[GATE_NAME][0] *= 20
    second_moment = stage.layout.split(stage.pipeline.states[1].second_moment)[GATE_NAME]
    norms = []
    for first_row_moment in (1.0, 1e-4):
        second_moment.fill_(1.0)[0] = first_row_moment
        norms.append(stage.observe_shares([hostile])[0].log_norms)
    index = list(stage.layout.shapes).index(GATE_NAME)
    assert norms[1][index] > norms[0][index] + 1


def test_without_a_quorum_only_clean_history_sets_the_limit(stage, monkeypatch):
    monkeypatch.setattr(influence, "MAX_CLIP_DEBT", 0)  # An allowance would also change the scales.
    hostile = stage.add_null_space_noise(stage.shares[0], relative_norm=30)
    stage.run_attempt(stage.shares)
    first = stage.run_attempt([hostile], clean_microbatches=[])
    assert list(first[0].scales) == [GATE_NAME]
    second = stage.run_attempt([hostile], clean_microbatches=[])
    assert second[0].scales == pytest.approx(first[0].scales, rel=0.2)


def test_isolated_large_tensor_is_not_clipped(stage):
    large = stage.add_null_space_noise(stage.shares[0], relative_norm=5)
    assert stage.run_attempt([large, *stage.shares[1:]])[0] == UploadVerdict(True)
    verdicts = [stage.run_attempt([large, *stage.shares[1:]])[0] for _ in range(3)]
    assert list(verdicts[-1].scales) == [GATE_NAME]


def test_allowance_is_bounded_and_charged_once_over_the_rounds_of_an_attempt(stage):
    hostile = stage.add_null_space_noise(stage.shares[0], relative_norm=30)
    uploads = stage.observe_shares([hostile, *stage.shares[1:]])
    first, second = (stage.judge.seal_uploads(uploads)[0].scales[GATE_NAME] for _ in range(2))
    later = stage.run_attempt([hostile, *stage.shares[1:]])[0].scales[GATE_NAME]
    assert first == second == pytest.approx((1 + MAX_CLIP_DEBT) * later, rel=0.1)


def test_outlier_below_a_violation_is_rejected_without_a_strike(stage):
    scaled = stage.shares[0]._replace(gradient=1.14 * stage.shares[0].gradient)
    (upload,) = stage.observe_shares([scaled], "int1")
    assert stage.judge.seal_uploads([upload]) == [UploadVerdict(False)]
    assert upload.violation is None


def test_gradient_of_similar_samples_is_rejected(stage):
    operands = stage.shares[4].operands
    share, stale, *peers = (
        stage.pipeline.compute_share(operands.select_rows([0] * 5 + [row])) for row in range(1, 6)
    )
    uploads = stage.observe_shares([share._replace(gradient=stale.gradient), *peers], "int1")
    verdicts = stage.judge.seal_uploads(uploads)
    assert [verdict.is_accepted for verdict in verdicts] == [False, True, True, True]
    assert uploads[0].staleness_score > 4.5


@pytest.mark.parametrize("is_replayed", [False, True])
def test_second_round_must_leave_out_the_dropped_microbatch(stage, is_replayed):
    first, second = (
        stage.pipeline.compute_share(stage.shares[4].operands.select_rows(list(range(count))))
        for count in (8, 7)
    )
    if is_replayed:
        second = second._replace(gradient=first.gradient)
    inspector = stage.judge.begin_attempt(stage.pipeline.create_context(1, 0))
    for seed, share in enumerate((first, second)):
        upload = observe_share(inspector, 0, share, "int1", seed)
        (verdict,) = stage.judge.seal_uploads([upload])
    assert verdict.is_accepted != is_replayed
    assert (upload.staleness_score > 4.5) == is_replayed


@pytest.mark.parametrize(
    ("codec_name", "noise_fraction", "max_attempt_count", "max_accepted_count", "check"),
    [
        ("int1", 1.0, 4, 0, "weight gradient (checksum|residual)"),
        ("int1", 0.5, 6, 6, "weight gradient MLP residual"),
        ("int0.5", 1.0, 40, 40, "weight gradient residual drift"),
    ],
)
def test_fresh_noise_outside_the_rotation_identity_is_convicted(
    stage, codec_name, noise_fraction, max_attempt_count, max_accepted_count, check
):
    share, generator = stage.shares[0], torch.Generator().manual_seed(0)
    weights = stage.layout.split(stage.pipeline.states[1].replica)
    verdicts = []
    while not stage.judge.get_convictions() and stage.attempt_count < max_attempt_count:
        gradient = share.gradient.clone()
        for name, tensor in stage.layout.split(gradient).items():
            if ".mlp." in name:
                is_down = "down_proj" in name
                matrix, weight = (tensor.T, weights[name].T) if is_down else (tensor, weights[name])
                basis = torch.linalg.qr(weight).Q
                noise = matrix.std() * torch.randn(matrix.shape, generator=generator) - matrix
                matrix += noise_fraction * (noise - basis @ basis.T @ noise)
        verdicts += stage.run_attempt([share._replace(gradient=gradient)], codec_name)
    (conviction,) = stage.judge.get_convictions()
    assert re.fullmatch(check, conviction.evidence.check)
    assert sum(verdict.is_accepted for verdict in verdicts) <= max_accepted_count


@pytest.mark.parametrize("excess", [4, 8])
def test_p5_excess_noise_at_half_a_bit_convicts_no_one(stage, excess):
    for _ in range(20):
        uploads = stage.observe_shares(stage.shares, "int0.5")
        uploads[0].energy_scores[:] = excess
        stage.judge.seal_uploads(uploads)
    assert stage.judge.get_convictions() == []


def test_negated_gains_below_the_codec_noise_are_convicted(stage):
    gradient = stage.shares[0].gradient.clone()
    for tensor in stage.layout.split(gradient).values():
        if tensor.ndim == 1:
            tensor.neg_()
    stage.run_until_conviction([stage.shares[0]._replace(gradient=gradient)], "int0.5")


def test_scores_stored_with_fewer_checks_keep_counting(stage):
    negated = stage.shares[0]._replace(gradient=-stage.shares[0].gradient)
    stage.run_attempt([negated])
    state = msgspec.msgpack.decode(stage.judge.encode_state())
    del state["clip_debts"]
    workers = state["evidence"][0]
    workers[0] = [values[: CHECKS.index("weight gradient residual")] for values in workers[0]]
    stage.judge = UploadJudge(stage.layout, CONFIG, b"secret", msgspec.msgpack.encode(state))
    stage.run_until_conviction([negated])
    assert stage.attempt_count == 3


def test_gradient_of_the_previous_attempt_is_rejected_without_peers(stage):
    previous, current = (
        stage.pipeline.compute_share(stage.shares[4].operands.select_rows([0] * 5 + [row]))
        for row in (2, 1)
    )
    for attempt, share in enumerate((previous, current._replace(gradient=previous.gradient))):
        inspector = stage.judge.begin_attempt(stage.pipeline.create_context(1, attempt))
        upload = observe_share(inspector, 0, share, "int1", attempt)
        assert stage.judge.seal_uploads([upload]) == [UploadVerdict(attempt == 0)]
    assert "staleness" in upload.find_rejection()


@pytest.mark.parametrize("factor", [10, 1000])
def test_inflated_noise_does_not_pass_by_chance(stage, factor):
    noise = factor * GROSS_CORRUPTIONS["matched noise"](stage.shares[0])
    for _ in range(20):
        shares = [stage.shares[0]._replace(gradient=noise), *stage.shares[1:]]
        assert not stage.run_attempt(shares, "int0.5")[0].is_accepted


def test_upload_that_is_too_noisy_to_check_gets_no_allowance(stage):
    large = stage.add_null_space_noise(stage.shares[0], relative_norm=30)
    uploads = stage.observe_shares([large, *stage.shares[1:]], "int0.5")
    uploads[0].is_confirmed = True
    assert stage.judge.seal_uploads(uploads)[0].is_accepted
    assert uploads[0].clip_allowance == 1


def test_gradient_spikes_in_the_whole_cohort_convict_nobody(stage):
    shares = [stage.add_null_space_noise(share, relative_norm=300) for share in stage.shares]
    for _ in range(20):
        stage.run_attempt(shares, "int1")
    peaks = stage.judge.get_peak_evidence().values()
    assert all(fraction < 0.5 for _, fraction in peaks)


def test_residual_that_the_cohort_shares_is_no_evidence(stage):
    for _ in range(10):
        uploads = stage.observe_shares(stage.shares, "int0.5")
        for upload in uploads[:3]:
            upload.energy_scores += 6
        assert all(verdict.is_accepted for verdict in stage.judge.seal_uploads(uploads))
    assert all(fraction < 0.3 for _, fraction in stage.judge.get_peak_evidence().values())


def test_p5_small_share_with_a_large_norm_is_compared_with_small_shares(stage):
    small = [stage.add_null_space_noise(stage.shares[1], relative_norm=4)] * 2
    for _ in range(20):
        uploads = stage.observe_shares([*small, *stage.shares[-2:] * 2])
        stage.judge.seal_uploads(uploads)
    assert uploads[0].norm_ratio > influence.OUTLIER_NORM_RATIO
    assert not stage.judge.get_convictions()


@pytest.mark.parametrize(("deviation", "is_accepted"), [(-0.3, True), (-0.5, False)])
def test_p5_staleness_needs_a_large_deviation(stage, monkeypatch, deviation, is_accepted):
    monkeypatch.setattr(RotationResidual, "fit_own_part", lambda *_: Slope(deviation, 0.02))
    assert stage.run_attempt(stage.shares)[0].is_accepted == is_accepted
