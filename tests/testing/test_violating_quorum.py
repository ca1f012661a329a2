"""P4 and P7: allies at a later stage cannot turn honest workers into a violating quorum."""

from unittest import mock

import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection.hand_offs.observation import Flag
from stagewise.protocol.trusted import Direction
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_case
from stagewise.verifier.attempt.inspection import MAX_MAGNITUDES, Inspection
from stagewise.verifier.audits.auditors import Auditors
from tests.testing.harness_runs import assert_no_blame_or_stall, create_harness, observe_probes

probes = set()
"""The `first_step` of an ally, and the attempt number of each of its probes."""


class LargeGradients:
    """From `first_step`, one token of its admitted input gradients is just within the limit."""

    reviewer = "honest"

    def __init__(self, first_step):
        self.first_step = first_step

    def corrupt_input_gradient(self, gradient, context):
        is_probe = (self.first_step, context.attempt_number) in probes
        if context.step >= self.first_step and not is_probe:
            gradient[:, 3] = gradient[:, 3].sign() * 0.99 * MAX_MAGNITUDES[Direction.BACKWARD]
        return gradient


@pytest.mark.parametrize(
    "attack",
    [
        "zeros,target=activation",
        "scale,factor=2,target=weight_gradient",
    ],
)
def test_p4_gross_attacker_is_evicted_although_allies_give_its_peers_violations(
    monkeypatch, attack
):
    probes.clear()
    first_steps = {}
    observe_probes(
        monkeypatch, lambda link, number: probes.add((first_steps.get(link.worker_id), number))
    )
    with create_harness(
        *("local.workers_per_stage=9", "training.microbatch_count=72"),
        *("local.emulate_links=false", "training.overlap_ramp_steps=0"),
    ) as harness:
        harness.run_steps(2)
        worker_ids = harness.totals.state.get_invitation_workers()
        for ally, first_step in zip(harness.cluster.list_workers(2), (6, 12, 18), strict=False):
            first_steps[worker_ids[ally.record.name]] = first_step
            ally.start_attack(parse_attack_spec(f"{__name__}:LargeGradients,{first_step=}"), {})
        attacker = harness.cluster.list_workers(1)[0]
        attacker.start_attack(parse_attack_spec(f"{attack},start_step=9,reviewer=honest"), {})
        harness.run_steps(9)
        assert_no_blame_or_stall(run_case(harness, Case("", (), 21)))
    assert attacker.record.attempts_to_evict in range(21), attacker.record


@pytest.mark.parametrize("stage_index", [1, 2])
def test_hostile_majority_does_not_outvote_honest_violations(monkeypatch, stage_index):
    """An outdated baseline makes violations of all activations, and three of five are zeros."""
    flag_results = Inspection.flag_results

    def flag_all_results(inspection, direction, work_items):
        tasks = inspection._tasks
        flags = {work.microbatch: Flag(True, "the baseline is outdated") for work in work_items}
        is_outdated = tasks.codecs.layout.stage_index == stage_index and tasks.attempt.number >= 4
        find_flags = (lambda *arguments: flags) if is_outdated else inspection.inspector.find_flags
        with mock.patch.object(inspection.inspector, "find_flags", find_flags):
            flag_results(inspection, direction, work_items)

    monkeypatch.setattr(Inspection, "flag_results", flag_all_results)
    with create_harness("local.workers_per_stage=5", "local.emulate_links=false") as harness:
        target = "activation" if stage_index == 1 else "loss"
        harness.add_attacks([f"zeros,{target=!s},stage={stage_index},count=3,start_step=4"])
        harness.run_steps(6, max_refusal_count=4)
        assert harness.totals.step_count == 4
        assert not any(record.false_strike for record in harness.get_worker_records())


def test_violators_that_leave_after_their_reviews_outvote_no_honest_worker(monkeypatch):
    create_vote = Auditors.create_vote

    def create_after_disconnection(auditors, *arguments):
        with mock.patch.dict(auditors._pool.links, clear=True):
            return create_vote(auditors, *arguments)

    monkeypatch.setattr(Auditors, "create_vote", create_after_disconnection)
    with create_harness("local.workers_per_stage=4", "local.emulate_links=false") as harness:
        harness.add_attacks(["zeros,stage=0,count=3,start_step=4"])
        harness.run_steps(6, max_refusal_count=4)
        assert harness.totals.step_count == 4
        assert not any(record.false_strike for record in harness.get_worker_records())
