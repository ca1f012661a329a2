"""One worker in ten leaves four fifths of the goodput. All times are virtual."""

import functools

import pytest

from stagewise.protocol.worker import Audit, Upload
from stagewise.testing.harness.cases import GOODPUT_ATTACKS
from stagewise.transport.link import LinkProfile
from tests.verifier.test_scheduling import create_harness, measure_commit_intervals

MIN_GOODPUT_FRACTION = 0.8
UPLINK_BITS_PER_SECOND = 400e3
FIRST_MEASURED_STEP, STEP_COUNT = 20, 35


@functools.cache
def measure_goodput(attack_name, attacker_count, uplink_decay):
    """Each of two stages has ten workers. The attackers have the fastest uplinks of the last."""
    overrides = ("training.microbatch_count=64", "scenario.attacker_links=fastest")
    with create_harness(10, *overrides) as harness:
        for stage_index in range(2):
            for slot, worker in enumerate(harness.cluster.list_workers(stage_index)):
                uplink = UPLINK_BITS_PER_SECOND * (
                    uplink_decay**slot if slot >= attacker_count else 10
                )
                worker.link.profile = LinkProfile(uplink, 1e8, 0.001)
        if attack_name == "absence":
            for worker in harness.cluster.list_workers(1)[:attacker_count]:
                worker.machine.kill_process()
        elif attack_name:
            attack = GOODPUT_ATTACKS[attack_name]
            harness.add_attacks([f"{attack},stage=1,count={attacker_count}"])
        harness.run_steps(FIRST_MEASURED_STEP)
        start_time, start_count = harness.virtual_seconds, harness.totals.committed_by_kind.total()
        harness.run_steps(STEP_COUNT)
        committed_count = harness.totals.committed_by_kind.total() - start_count
        return committed_count / (harness.virtual_seconds - start_time)


def assert_goodput_remains(attack_name, **links):
    clean_goodput = measure_goodput(None, **links)
    assert measure_goodput(attack_name, **links) >= MIN_GOODPUT_FRACTION * clean_goodput


@pytest.mark.parametrize("attack_name", ["delay", "withheld_uploads"])
def test_fastest_worker_of_a_stage_takes_at_most_a_fifth_of_the_goodput(attack_name):
    assert_goodput_remains(attack_name, attacker_count=1, uplink_decay=0.9)


def test_hostile_tenth_in_one_stage_takes_at_most_a_fifth_of_what_the_others_achieve():
    links = {"attacker_count": 2, "uplink_decay": 0.8}
    honest_goodput = measure_goodput("absence", **links)
    assert measure_goodput("withheld_uploads", **links) >= MIN_GOODPUT_FRACTION * honest_goodput


def test_hostile_tenth_of_the_run_in_one_stage_takes_at_most_a_fifth_of_the_goodput():
    assert_goodput_remains("withheld_uploads", attacker_count=2, uplink_decay=0.8)


def delay_audits(harness, worker, seconds_per_microbatch):
    def delay_reply(request):
        if isinstance(request, Audit):
            seconds = seconds_per_microbatch * len(request.operands.inputs)
            harness.cluster._network.delay_uplink(worker.record.name, seconds)

    worker.link.on_request = delay_reply


def test_hostile_tenth_that_delays_its_audits_takes_at_most_a_fifth_of_the_goodput():
    """All links are equal, and one of each stage's ten workers delays its audits."""
    overrides = ("training.microbatch_count=30", "training.max_steps_in_flight=1")
    with create_harness(10, *overrides) as harness:
        harness.run_steps(6)
        clean_seconds = sum(measure_commit_intervals(harness, lambda count: count == 6)) / 6
        for stage_index in range(2):
            delay_audits(harness, harness.cluster.list_workers(stage_index)[0], 0.006)
        seconds = sum(measure_commit_intervals(harness, lambda count: count == 40)) / 40
    assert clean_seconds / seconds >= MIN_GOODPUT_FRACTION


def delay_uploads(harness, worker, seconds):
    def delay_reply(request):
        if isinstance(request, Upload):
            harness.cluster._network.delay_uplink(worker.record.name, seconds)

    worker.link.on_request = delay_reply


@pytest.mark.parametrize("delay_seconds", [0.24, 0.48])
def test_hostile_tenth_that_delays_its_uploads_takes_at_most_a_fifth_of_the_goodput(delay_seconds):
    """All links are equal, and one of each stage's ten workers delays its uploads."""
    overrides = ("training.microbatch_count=30", "training.max_steps_in_flight=1")
    with create_harness(10, *overrides) as harness:
        for stage_index in range(2):
            for worker in harness.cluster.list_workers(stage_index):
                worker.link.profile = LinkProfile(1e8, 1e8, 0.085)
        harness.run_steps(6)
        clean_seconds = sum(measure_commit_intervals(harness, lambda count: count == 6)) / 6
        for stage_index in range(2):
            delay_uploads(harness, harness.cluster.list_workers(stage_index)[0], delay_seconds)
        seconds = sum(measure_commit_intervals(harness, lambda count: count == 40)) / 40
    assert clean_seconds / seconds >= MIN_GOODPUT_FRACTION
