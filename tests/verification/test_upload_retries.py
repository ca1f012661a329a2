"""Several uploads of one worker in one step."""

import pytest

from stagewise.testing.shares import GROSS_CORRUPTIONS, observe_share
from stagewise.verification.uploads import UploadVerdict
from tests.verification.upload_stage import Stage


@pytest.fixture
def stage():
    return Stage()


def upload_in_step(stage, share, is_retry=True, codec_name="int1"):
    """Upload `share` under the judge's seed. Return the observation after its verdict."""
    inspector = stage.begin_attempt(is_retry)
    upload = observe_share(inspector, 0, share, codec_name, stage.judge.repeats.get_seed(0))
    stage.judge.seal_uploads([upload])
    return upload


def test_p1_gradient_with_a_dropped_microbatch_is_rejected_after_a_restart(stage):
    whole = stage.shares[-1]
    part = stage.pipeline.compute_share(whole.operands.select_rows(list(range(29))))
    assert upload_in_step(stage, whole, is_retry=False).is_accepted
    assert upload_in_step(stage, whole).is_accepted
    assert upload_in_step(stage, part).is_accepted
    assert upload_in_step(stage, whole).is_accepted
    repeated = upload_in_step(stage, part._replace(gradient=whole.gradient))
    assert "equals an earlier one" in repeated.find_rejection()


def test_p1_repeat_of_an_upload_that_was_never_sealed_is_rejected(stage):
    whole = stage.shares[-1]
    part = stage.pipeline.compute_share(whole.operands.select_rows(list(range(29))))
    inspector, seed = stage.begin_attempt(), stage.judge.repeats.get_seed(0)
    observe_share(inspector, 0, whole, "int1", seed)
    repeated = observe_share(inspector, 0, part._replace(gradient=whole.gradient), "int1", seed)
    assert stage.judge.seal_uploads([repeated]) == [UploadVerdict(False)]


def test_p4_repeated_gradient_convicts_within_a_step(stage):
    whole = stage.shares[-1]
    upload_in_step(stage, whole, is_retry=False)
    for rows in (range(20), range(10, 30), range(5, 25)):
        part = stage.pipeline.compute_share(whole.operands.select_rows(list(rows)))
        assert upload_in_step(stage, part._replace(gradient=whole.gradient)).is_repeat_violation
    assert stage.judge.get_convictions()


def test_codec_seed_changes_with_the_step_the_worker_and_a_rejection(stage):
    share, seeds = stage.shares[0], set()
    for is_retry, factor in ((False, 1), (True, 1), (True, 1.2), (False, 1)):
        upload_in_step(stage, share._replace(gradient=factor * share.gradient), is_retry)
        seeds.add(stage.judge.repeats.get_seed(0))
    assert len(seeds | {stage.judge.repeats.get_seed(1)}) == 4


@pytest.mark.parametrize("factor", [0.85, 1.07, 1.15])
def test_p5_small_error_that_refused_attempts_repeat_counts_once(stage, factor):
    share = stage.shares[0]._replace(gradient=factor * stage.shares[0].gradient)
    upload_in_step(stage, share, is_retry=False, codec_name="int8")
    evidence = stage.judge.get_peak_evidence()
    for _ in range(10):
        upload_in_step(stage, share, codec_name="int8")
    assert stage.judge.get_peak_evidence() == evidence != {}


@pytest.mark.parametrize("corruption", GROSS_CORRUPTIONS)
def test_p4_gross_error_convicts_in_three_attempts_of_one_step(stage, corruption):
    share = stage.shares[0]._replace(gradient=GROSS_CORRUPTIONS[corruption](stage.shares[0]))
    for index in range(3):
        upload_in_step(stage, share, is_retry=index > 0)
    assert stage.judge.get_convictions()
