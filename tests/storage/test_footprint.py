"""The needs of a stage follow the present run, and verifiers on one machine share its memory."""

from stagewise.config import RunConfig
from stagewise.coordinator.placement import ClusterView, place_stages
from stagewise.deployment.run_file import load_config
from stagewise.protocol.records import Enrolment, Placement
from stagewise.protocol.trusted import Capacity
from stagewise.storage.footprint import (
    PROCESS_BYTES,
    Footprint,
    estimate_current_footprints,
    estimate_footprint,
)
from tests.storage.records import (
    create_first_records,
    create_state,
    create_worker,
    generate_history,
)

GIGABYTE = 10**9


def test_volunteers_that_do_not_contribute_need_no_memory():
    state = create_state(generate_history(create_first_records(), 1))
    config = RunConfig(model=state.model)
    expected = estimate_current_footprints(config, state)
    state.apply(Enrolment(tuple(map(create_worker, range(100, 200)))))
    assert estimate_current_footprints(config, state) == expected


def test_estimate_covers_the_measured_peak_of_a_7b_verifier():
    footprint = estimate_footprint(load_config(preset="7b"), 15, 30, 0)
    # The objects of this stage take 30.1 GB. Those of the benchmark took 28.7, and its peak 30.9.
    assert (PROCESS_BYTES + footprint.memory_bytes) / GIGABYTE >= 30.1 * 30.9 / 28.7


def test_verifiers_on_one_machine_do_not_each_count_its_memory():
    machines = {f"verifier-{index}": machine for index, machine in enumerate("abccd")}
    shared = Capacity(16 * GIGABYTE, GIGABYTE, {}, {}, GIGABYTE, 15 * GIGABYTE)
    capacities = {"verifier-2": shared, "verifier-3": shared, "verifier-4": Capacity(0, 1, {})}
    current = [Placement("verifier-0", "verifier-4"), Placement("verifier-1", "verifier-4")]
    footprints = [Footprint(10 * GIGABYTE, 0)] * 2
    plan = place_stages(current, footprints, ClusterView(machines, capacities, list(capacities)))
    assert [item.owner for item in plan.placements] == ["verifier-2", "verifier-1"]
    assert 1 in plan.shortages
