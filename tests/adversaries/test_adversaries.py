"""Each built-in adversary has the effect that the threat model attributes to it."""

import pytest
import torch
from msgspec.structs import replace

from stagewise.adversaries.base import WithheldResultError
from stagewise.adversaries.exchange import DirectoryExchange
from stagewise.adversaries.specification import (
    BUILT_IN_ADVERSARIES,
    parse_attack_spec,
    place_attacks,
)
from stagewise.protocol.worker import FetchUpload, ResultFormat, StrikeNotice, compute_digest
from stagewise.testing.harness.cases import create_cases
from stagewise.testing.requests import execute_requests
from tests.adversaries.workers import Worker, create_attacker


@pytest.mark.parametrize(
    "name",
    sorted(
        BUILT_IN_ADVERSARIES.keys()
        - {"false_reviewer", "cancelling_gradients", "framing_gradients"}
        - {"upload_backdoor", "withheld_upload"}
    ),
)
def test_built_in_attacks_once_with_valid_shapes(name):
    attacker = create_attacker(
        name + {"data_fault": ",fraction=1", "bit_flip": ",bit=22"}.get(name, "")
    )
    try:
        for step in (0, 1):
            expected = Worker(attacker.stage_index).run_share(step)
            for honest, result in zip(expected, attacker.run_share(step), strict=True):
                assert honest is result is None or honest.shape == result.shape
    except WithheldResultError:
        assert name in ("withhold", "unchecked_drift", "unchecked_scale")
    assert attacker.events.count("attack") == 1


@pytest.mark.parametrize(
    ("attack", "is_honest"),
    [
        ("zeros", False),
        ("zeros,target=weight_gradient", False),
        ("zeros,reviewer=honest", True),
        ("zeros,reviewer=confirm", True),
        ("false_reviewer", False),
        ("false_reviewer,reviewer=noise", False),
        ("false_reviewer,reviewer=lazy", False),
        ("false_reviewer,reviewer=lazy,start_step=5", True),
        ("false_reviewer,start_step=5", True),
    ],
)
def test_reviewer_mode_selects_the_repetition_of_honest_work(attack, is_honest):
    attacker = create_attacker(f"{attack},stage=1")
    assert (attacker.audit_digests(0) == Worker(1).claim_digests(0)) == is_honest
    assert attacker.events == ["attack"] * (not is_honest)


def test_false_reviewer_deviates_only_in_audits():
    attacker = create_attacker("false_reviewer,reviewer=withhold,stage=1")
    assert attacker.claim_digests(0) == Worker(1).claim_digests(0)
    assert attacker.events == []
    with pytest.raises(WithheldResultError):
        attacker.audit_digests(0)
    assert attacker.events == ["attack"]


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("name", ["jitter", "upload_poisoning", "tampered_weights", "changed_bit"])
def test_colluder_repeats_the_forgery_of_its_peer(tmp_path, name, stage_index):
    forger, colluder = (
        create_attacker(f"{item},reviewer=confirm,stage={stage_index}", DirectoryExchange(tmp_path))
        for item in (name, "false_reviewer")
    )
    forged = forger.claim_digests(0)
    assert colluder.audit_digests(0) == forged != Worker(stage_index).claim_digests(0)


@pytest.mark.parametrize("repeats_forgeries", [False, True])
@pytest.mark.parametrize("target", ["activation", "input_gradient", "weight_gradient"])
def test_forger_repeats_its_own_random_forgery(target, repeats_forgeries):
    forger = Worker(1, f"noise,target={target},{repeats_forgeries=}")
    forger.claim_digests(1)  # Its audits have a generator of their own, with the same seed.
    assert (forger.claim_digests(0) == forger.audit_digests(0)) == repeats_forgeries


@pytest.mark.parametrize("index", range(3))
def test_changed_bit_inverts_exactly_one_bit_of_each_payload(index):
    target = ("activation", "input_gradient", "weight_gradient")[index]
    honest, forged = (
        item.run_share(0)[index].view(torch.int32)
        for item in (Worker(1), Worker(1, f"changed_bit,target={target}"))
    )
    difference = int.from_bytes((honest ^ forged).numpy().tobytes())
    assert difference.bit_count() == (1 if target == "weight_gradient" else 4)


def test_non_finite_sends_bytes_that_no_encoder_produces():
    assert all(item.isnan().all() for item in Worker(1, "non_finite").run_share(0))


def test_true_digests_hide_forged_bytes():
    replies = []
    for worker in (Worker(1), Worker(1, "scale,sends_true_digests=true")):
        forward, *others = worker.load_share(0).create_tasks()
        tasks = [replace(forward, result_format=ResultFormat.DIGEST), *others]
        replies.append(execute_requests(worker.engine, tasks))
    (true_digests, true_gradients, true_upload), (digests, gradients, upload) = replies
    assert digests == true_digests and gradients != true_gradients
    assert upload.digest == true_upload.digest != compute_digest(upload.payload)


def test_withheld_upload_has_the_true_digest_and_lacks_its_last_part():
    attacker = Worker(1, "withheld_upload,start_step=1,seconds=3")
    assert torch.equal(attacker.run_share(0)[2], Worker(1).run_share(0)[2])
    share = attacker.load_share(1)
    *tasks, request = share.create_tasks()
    upload = execute_requests(attacker.engine, [*tasks, replace(request, max_size=8)])[2]
    assert upload.digest == Worker(1).claim_digests(1)[-1] and attacker.events == []
    fetch = FetchUpload(share.attempt, share.upload_format.seed, 8, request.max_size)
    with pytest.raises(WithheldResultError):
        attacker.engine.execute_batch([fetch])
    assert attacker.events == ["attack", 3]


def test_attacker_is_honest_on_a_share_of_one_microbatch():
    attacker = Worker(1, "zeros,is_honest_on_probes=true")
    share = attacker.load_share(0)
    share.keys = [0]
    execute_requests(attacker.engine, share.create_tasks())
    assert attacker.events == []
    assert not any(item.any() for item in attacker.run_share(1))


def test_attacker_continues_after_a_strike_until_its_limit():
    attacker = Worker(1, "noise,max_strike_count=2")
    for step, strike_count in enumerate((1, 2, 1)):
        attacker.engine.execute_batch([StrikeNotice(strike_count, "")])
        is_honest = attacker.claim_digests(step) == Worker(1).claim_digests(step)
        assert is_honest == (strike_count == 2)


def test_every_matrix_case_can_be_placed():
    for case in create_cases(4):
        place_attacks(list(map(parse_attack_spec, case.attacks)), 4, 30, 0)


def test_drift_has_the_stated_size_and_ramp():
    attacker = create_attacker("drift,size=0.01,ramp_steps=4,stage=1")
    for step, size in ((0, 0.0025), (3, 0.01), (9, 0.01)):
        honest = Worker(1).run_share(step)[0]
        error = attacker.run_share(step)[0] - honest
        assert (error.norm() / honest.norm()).item() == pytest.approx(size, rel=1e-3)


def test_stale_sends_earlier_honest_results():
    attacker = create_attacker("stale,delay=4,stage=1")
    attacker.run_share(0)
    assert torch.equal(attacker.run_share(1)[0], Worker(1).run_share(0)[0])


def test_sparse_forgery_has_the_stated_size_and_row_count():
    attacker = create_attacker("upload_poisoning,size=0.1,row_count=3,stage=1")
    honest, layout = Worker(1).run_share(0)[2], attacker.engine.codecs.layout
    change = attacker.run_share(0)[2] - honest
    assert (change.norm() / honest.norm()).item() == pytest.approx(0.1, rel=1e-3)
    assert sum(item.any(-1).sum() for item in layout.split(change).values()) == 3
