"""A bimodal distribution of workers' links: symmetric fibre, and DSL.

python benchmarks/goodput/multi_machine.py ... --hook mixed_links:use_mixed_link
python benchmarks/goodput/roofline.py --mixed-links
"""

import random

from msgspec.structs import replace

from stagewise.config import LocalConfig
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher import node_process
from stagewise.launcher.messages import NodeSpec
from stagewise.launcher.topology import draw_worker_link
from stagewise.transport.link import LinkProfile

FIBRE_FRACTION = 0.4
FIBRE_MBIT, DSL_MBIT = (300.0, 300.0), (20.0, 100.0)
"""The median uplink and downlink."""
SIGMA = 0.3


def draw_mixed_link(local: LocalConfig, generator: random.Random) -> LinkProfile:
    uplink, downlink = FIBRE_MBIT if generator.random() < FIBRE_FRACTION else DSL_MBIT
    local = replace(local, uplink_median_mbit=uplink, downlink_median_mbit=downlink)
    return draw_worker_link(replace(local, uplink_sigma=SIGMA, downlink_sigma=SIGMA), generator)


def use_mixed_link(run_directory: RunDirectory, spec: NodeSpec) -> None:
    """Replace the link of the worker that this process is about to start."""
    config, create_host = run_directory.read_config(), node_process.create_host
    link = draw_mixed_link(config.local, random.Random(f"{config.training.seed}/{spec.name}"))
    node_process.create_host = lambda directory, certificate, _: create_host(
        directory, certificate, link
    )
