"""Shares and upload codecs from measured links."""

from types import SimpleNamespace

import pytest

from stagewise.codecs.stage import StageCodecs
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.layout import create_layout
from stagewise.verifier.scheduling.budget import BUDGET_BITS, MAX_BUDGET_RATIO
from stagewise.verifier.scheduling.capacity import CapacityModel
from stagewise.verifier.scheduling.pool import WorkerPool

CONFIG = load_config(preset="home", overrides=["compression.weights=int1"])
CODECS = StageCodecs(create_layout(CONFIG.model, 1), CONFIG.compression)


def create_link(uplink=4e5, delta_seconds=0.1, hand_off_seconds=0.0):
    downlink = CODECS.replica.delta_size / delta_seconds
    return SimpleNamespace(
        uplink=uplink,
        downlink=downlink,
        latency_seconds=0.02,
        hand_off_seconds=hand_off_seconds,
    )


def create_links(**last_link: float) -> dict[int, SimpleNamespace]:
    """Return 16 links that are equal, apart from the `last_link` arguments of link 15."""
    return dict(enumerate([*[create_link()] * 15, create_link(**last_link)]))


def create_model(links: dict[int, SimpleNamespace]) -> CapacityModel:
    model = WorkerPool(CONFIG, CODECS, detector=None).capacity
    model.set_upload_budget(links.values(), free_seconds=0.05)
    return model


def compute_relative_share(model: CapacityModel, links: dict[int, SimpleNamespace]) -> float:
    capacities = model.compute_capacities(links)
    return capacities[15] / capacities[0]


def choose_bits(model, link, share_size=16, is_shared=True) -> float:
    codec = CODECS.get_gradient_codec(model.choose_gradient_codec(link, share_size, is_shared))
    return 8 * codec.payload_size / CODECS.layout.parameter_count


def test_slow_downlink_limits_a_fast_uplink():
    links = create_links(uplink=4e6, delta_seconds=1.0)
    assert compute_relative_share(create_model(links), links) < 1


def test_late_delta_matters_only_where_the_flow_arrives_first():
    links = create_links(delta_seconds=0.5)
    model = create_model(links)
    model.lead_times.append(0.6)
    assert compute_relative_share(model, links) == pytest.approx(1)
    model.lead_times.append(0.2)
    assert compute_relative_share(model, links) < 0.5


def test_upload_beyond_the_budget_shrinks_a_share():
    links = create_links(uplink=1e5 / BUDGET_BITS)
    model = create_model(links)
    assert model.compute_upload_delay(links[0]) < 0 < model.compute_upload_delay(links[15])
    assert compute_relative_share(model, links) < 0.03


def test_small_share_buys_bits_unless_auditors_send_parts():
    links = create_links()
    model = create_model(links)
    own, shared = (
        [choose_bits(model, links[0], share_size, is_shared) for share_size in (1, 16, 30)]
        for is_shared in (False, True)
    )
    assert own[0] > own[1] > own[2] and shared[0] < shared[1] <= shared[2]
    assert own[1] == shared[1] == pytest.approx(BUDGET_BITS, abs=0.3)


def test_auditors_even_out_the_bits_of_unequal_uplinks():
    links = dict(enumerate([create_link(2e5), create_link(6e5)] * 8))
    model = create_model(links)
    assert choose_bits(model, links[0], is_shared=False) < 0.5 * BUDGET_BITS
    assert choose_bits(model, links[0]) > 0.75 * BUDGET_BITS


def test_device_limits_the_share_of_a_fast_link():
    links = create_links(uplink=4e6)
    model = create_model(links)
    assert compute_relative_share(model, links) > 2
    model._typical.pass_seconds = 0.02
    assert compute_relative_share(model, links) == pytest.approx(1)


def test_few_fibre_links_do_not_make_every_other_delta_late():
    fibre, dsl = [create_link(1.5e6, 0.14)] * 3, [create_link(1e5, 0.65)] * 11
    links = dict(enumerate([*fibre, *dsl, create_link(1e5, 0.3)]))
    model = create_model(links)
    model.lead_times.append(0.3)
    capacities = model.compute_capacities(links)
    assert capacities[14] < min(3 * capacities[3], 0.75 * capacities[0])


@pytest.mark.parametrize("codec", ["int0.5", "int0.75", "int1", "int2"])
def test_all_stages_get_the_same_time_for_results_and_uploads(codec):
    result_size = 2 * 16 * CODECS.hand_off_size
    budget_size = BUDGET_BITS / 8 * CODECS.layout.parameter_count
    size = CODECS.get_gradient_codec(codec).payload_size
    uplink = 4e5 * (result_size + size) / (result_size + budget_size)
    links = dict(enumerate([create_link(uplink)] * 16))
    model = create_model(links)
    model.typical_uplink = 4e5
    model.set_upload_budget(links.values(), free_seconds=0.05)
    assert model.choose_gradient_codec(links[0], share_size=16, is_shared=True) == codec


def test_overestimated_uplink_raises_neither_its_own_bits_nor_its_peers_far():
    links = create_links(uplink=125e6)
    model = create_model(links)
    assert choose_bits(model, links[15]) < MAX_BUDGET_RATIO * BUDGET_BITS + 0.3
    assert choose_bits(model, links[0]) == pytest.approx(BUDGET_BITS, abs=0.35)


def test_stage_whose_uplinks_are_all_overestimated_sends_at_most_twice_the_budget():
    links = dict(enumerate([create_link(125e6)] * 16))
    model = create_model(links)
    model.typical_uplink = 4e5
    model.set_upload_budget(links.values(), free_seconds=0.05)
    assert BUDGET_BITS < choose_bits(model, links[0]) <= 2 * BUDGET_BITS


def test_slow_replies_shrink_a_share_unless_most_workers_are_as_slow():
    seconds = 2 * CODECS.hand_off_size / create_link().uplink
    links = create_links(hand_off_seconds=seconds)
    assert compute_relative_share(create_model(links), links) < 0.5
    links |= dict.fromkeys(range(1, 10), links[15])
    assert compute_relative_share(create_model(links), links) == pytest.approx(1)
