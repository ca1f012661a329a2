"""The parts of benchmarks/goodput/kernel_links.py that need no root privileges."""

import pytest

from benchmarks.goodput.kernel_links import draw_link, get_class_round_trip, get_delay_class
from stagewise.deployment.configuration.run_file import load_config
from stagewise.launcher.topology import create_node_specs
from stagewise.transport.authority import (
    Authority,
)

CLASS_COUNT = 8
CLASS_WIDTH_SECONDS = (0.015 - 0.002) / CLASS_COUNT


def test_workers_get_the_emulated_links_and_the_nearest_delay_class():
    config = load_config(preset="home", overrides=["training.seed=3"])
    specs = create_node_specs(config, Authority.create(), {})
    workers = [spec for spec in specs if spec.worker]
    assert len(workers) == 480
    for spec in workers:
        assert draw_link(config, spec.name) == spec.link
        class_index = get_delay_class(config, spec.name, CLASS_COUNT)
        assert get_class_round_trip(config, class_index, CLASS_COUNT) == pytest.approx(
            spec.link.round_trip_seconds, abs=CLASS_WIDTH_SECONDS / 2
        )
