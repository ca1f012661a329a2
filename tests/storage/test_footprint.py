"""The needs of a stage follow the present run, and verifiers on one machine share its memory."""

import pytest
import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.config import (
    ClusterConfig,
    CompressionConfig,
    ModelConfig,
    RunConfig,
    TrainingConfig,
)
from stagewise.coordinator.placement import ClusterView, place_stages
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.planning.requirements import estimate_requirements
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.model.layout import create_layout
from stagewise.protocol.records import Enrolment, Placement
from stagewise.protocol.trusted import Capacity
from stagewise.storage.footprint import (
    PROCESS_BYTES,
    Footprint,
    estimate_channel_bytes,
    estimate_current_footprints,
    estimate_footprint,
    estimate_min_footprints,
)
from stagewise.verifier.resources import find_initial_shortage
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
    config = load_config(preset="7b", overrides=["compression.hand_off=int8"])
    footprint = estimate_footprint(config, 15, 30, 0)
    # The objects of this stage take 30.1 GB. Those of the benchmark took 28.7, and its peak 30.9.
    assert (PROCESS_BYTES + footprint.memory_bytes) / GIGABYTE >= 30.1 * 30.9 / 28.7


@pytest.mark.parametrize(("stage_index", "peak_gigabytes"), [(1, 28.0), (15, 29.5)])
def test_estimate_covers_the_measured_peaks_with_ten_auditors(stage_index, peak_gigabytes):
    overrides = ["compression.weight_gradient=int2", "training.step_count=9"]
    footprint = estimate_footprint(
        load_config(preset="7b", overrides=overrides), stage_index, 30, 0
    )
    assert (PROCESS_BYTES + footprint.memory_bytes) / GIGABYTE >= peak_gigabytes


@pytest.mark.parametrize("stage_index", [0, 1, 15])
def test_estimate_covers_the_copies_of_an_attempts_checks(stage_index):
    model = ModelConfig(hidden_size=512, intermediate_size=512, vocabulary_size=1000)
    codecs = StageCodecs(create_layout(model, stage_index), CompressionConfig())
    weights = torch.zeros(codecs.layout.parameter_count)
    copies = [*HandOffTest(codecs, weights)._tables.values()]
    copies += 2 * [*UploadChecksum(codecs, weights, 0)._weights.values()]
    size = sum(array.nbytes for array in copies)
    assert estimate_channel_bytes(codecs.layout) == pytest.approx(size, rel=0.01)


def test_verifiers_on_one_machine_do_not_each_count_its_memory():
    machines = {f"verifier-{index}": machine for index, machine in enumerate("abccd")}
    shared = Capacity(16 * GIGABYTE, GIGABYTE, {}, {}, GIGABYTE, 15 * GIGABYTE)
    capacities = {"verifier-2": shared, "verifier-3": shared, "verifier-4": Capacity(0, 1, {})}
    current = [Placement("verifier-0", "verifier-4"), Placement("verifier-1", "verifier-4")]
    footprints = [Footprint(10 * GIGABYTE, 0)] * 2
    plan = place_stages(current, footprints, ClusterView(machines, capacities, list(capacities)))
    assert [item.owner for item in plan.placements] == ["verifier-2", "verifier-1"]
    assert 1 in plan.shortages


def test_full_substitutes_hand_stages_back_to_a_returned_verifier():
    names = [f"verifier-{index}" for index in range(3)]
    cluster = ClusterView(
        dict(zip(names, "abc", strict=True)),
        {names[2]: Capacity(GIGABYTE, GIGABYTE, {})},
        stable=names[2:],
        unwritable=dict.fromkeys(names[:2], Capacity(GIGABYTE, 0, {})),
    )
    current = [Placement(names[index % 2], names[1 - index % 2]) for index in range(3)]
    expected = [Placement(names[index], names[(index + 1) % 3]) for index in range(3)]
    assert list(place_stages(current, [Footprint(1, 1)] * 3, cluster).placements) == expected


def test_disk_estimate_covers_the_only_verifier_of_a_second_machine():
    config = RunConfig(
        cluster=ClusterConfig(verifiers=("a:1", "a:2", "a:3", "b:1")),
        training=TrainingConfig(microbatch_count=1),
    )
    total_bytes = sum(estimate_footprint(config, index, 2, 4).disk_bytes for index in range(16))
    assert estimate_requirements(config, 2)["verifier"].disk_bytes > total_bytes


def test_short_run_needs_no_disk_space_for_snapshots_that_it_never_writes():
    config = load_config(preset="7b", overrides=["training.step_count=8"])
    # Step 0's snapshot of 3.2 GB, nine updates of 0.46 GB, and 4.9 GB for an export and downloads.
    assert 12 < estimate_footprint(config, 1, 30, 4).disk_bytes / GIGABYTE < 13


def test_verifier_needs_no_space_for_a_copy_if_every_stage_has_a_standby():
    def find_shortage(verifier_count):
        addresses = tuple(f"host-{index}:1" for index in range(verifier_count))
        training = TrainingConfig(microbatch_count=1)
        config = RunConfig(cluster=ClusterConfig(verifiers=addresses), training=training)
        capacity = Capacity(GIGABYTE, estimate_min_footprints(config)[-1].disk_bytes, {})
        return find_initial_shortage(config, "verifier-1", capacity, 0)

    assert "free disk space for stages 0, 1" in find_shortage(31)
    assert find_shortage(32) is None
