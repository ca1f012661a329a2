"""Eviction on links that are far too slow for admitted work, with four steps in flight."""

import pytest
from msgspec.structs import replace

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_case
from stagewise.transport.link import MEGABIT
from tests.testing.harness_runs import assert_evicted_without_damage, create_harness

OVERRIDES = ("training.overlap_ramp_steps=0", "compression.weights=int1")


def create_slow_worker(harness, uplink_mbit, downlink_mbit):
    worker, scale = harness.cluster.list_workers(1)[0], MEGABIT * harness.config.local.rate_scale
    worker.link.profile = replace(
        worker.link.profile,
        uplink_bits_per_second=uplink_mbit * scale,
        downlink_bits_per_second=downlink_mbit * scale,
    )
    return worker


@pytest.mark.parametrize(
    ("target", "uplink_mbit", "downlink_mbit"),
    [
        pytest.param("input_gradient", 3, 300, id="slow_hand_offs"),
        pytest.param("weight_gradient", 8, 300, id="upload_exceeds_the_budget"),
        pytest.param("input_gradient", 20, 6, id="delta_takes_longer_than_a_step"),
        pytest.param("weight_gradient", 2, 300, id="share_takes_several_steps"),
        pytest.param("input_gradient", 20, 3, id="delta_takes_several_steps"),
    ],
)
def test_p4_attacker_on_a_very_slow_link_is_evicted(target, uplink_mbit, downlink_mbit):
    assert_evicted_in_time(f"target={target}", uplink_mbit, downlink_mbit)


@pytest.mark.parametrize("uplink_mbit", [0.25, 0.5])
def test_p4_attacker_on_an_extremely_slow_link_is_evicted(uplink_mbit):
    assert_evicted_in_time("target=weight_gradient", uplink_mbit, 300)


def assert_evicted_in_time(keys, uplink_mbit, downlink_mbit):
    with create_harness(*OVERRIDES) as harness:
        worker = create_slow_worker(harness, uplink_mbit, downlink_mbit)
        worker.start_attack(parse_attack_spec(f"noise,{keys},reviewer=honest"), {})
        result = run_case(harness, Case("", (), attempt_limit=30))
    assert (result.false_strikes, result.stall) == ([], None)
    assert_evicted_without_damage(result)
