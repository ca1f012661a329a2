"""Derives the nodes of a local cluster from the configuration, with links drawn from the seed."""

import asyncio
import os
import random
from collections.abc import Mapping

from stagewise.config import LocalConfig, RunConfig
from stagewise.deployment.access.local_keys import derive_worker_key
from stagewise.launcher.messages import NodeSpec, WorkerSpec
from stagewise.transport.authority import Authority
from stagewise.transport.invitation import create_invitation
from stagewise.transport.link import MEGABIT, Link, LinkProfile, draw_worker_link
from stagewise.transport.peers import list_removed_verifiers

WORKER_NICENESS = 5
"""Applies if workers outnumber the cores. They would starve trusted nodes into a failover."""


def format_worker_name(stage_index: int, slot: int) -> str:
    return f"worker-{stage_index}-{slot}"


def get_verifier_count(config: RunConfig) -> int:
    return config.local.verifier_count or max(config.model.stage_count, 2)


def create_node_specs(
    config: RunConfig,
    authority: Authority,
    attacks: Mapping[str, str],
    stored_keys: Mapping[str, bytes] | None = None,
) -> list[NodeSpec]:
    """Return the nodes in start order. `attacks` and `stored_keys` are by worker name."""
    local, stage_count = config.local, config.model.stage_count
    verifier_rate = local.verifier_mbit * MEGABIT * local.rate_scale
    link = LinkProfile(verifier_rate, verifier_rate) if local.emulate_links else None
    verifiers = [
        NodeSpec(f"verifier-{index}", "verifier", index if index < stage_count else None, link)
        for index in range(get_verifier_count(config))
        if f"verifier-{index}" not in list_removed_verifiers(config.cluster.verifiers)
    ]
    relays = [
        NodeSpec(f"relay-{index}", "relay", index % stage_count, link)
        for index in range(stage_count * local.relays_per_stage)
    ]
    coordinators = [
        NodeSpec(f"coordinator-{index}", "coordinator", None)
        for index in range(local.coordinator_count)
    ]
    workers = [
        _create_worker_spec(config, authority, attacks, stored_keys or {}, stage_index, slot)
        for slot in range(local.workers_per_stage)
        for stage_index in range(stage_count)
    ]
    return verifiers + coordinators + relays + workers


def _create_worker_spec(
    config: RunConfig,
    authority: Authority,
    attacks: Mapping[str, str],
    stored_keys: Mapping[str, bytes],
    stage_index: int,
    slot: int,
) -> NodeSpec:
    """The invitation ID is the name and the key is derived, so a worker needs nothing on disk."""
    local, name = config.local, format_worker_name(stage_index, slot)
    generator = random.Random(f"{config.training.seed}/{name}")
    link = draw_worker_link(local, generator)
    worker_count = config.model.stage_count * local.workers_per_stage
    pinned_stage = stage_index if local.pin_workers or name in attacks else None
    worker = WorkerSpec(
        invitation=create_invitation(authority, config.cluster, pinned_stage, invitation_id=name),
        private_key=stored_keys.get(name) or derive_worker_key(authority, name),
        uses_reference_backend=slot
        < round(local.alternate_kernel_fraction * local.workers_per_stage),
        attack=attacks.get(name),
        seed=generator.getrandbits(31),
        niceness=WORKER_NICENESS if worker_count > (os.cpu_count() or 1) else 0,
    )
    return NodeSpec(name, "worker", stage_index, link if local.emulate_links else None, worker)


def schedule_link_change(link: Link, local: LocalConfig, generator: random.Random) -> None:
    """Redraw a worker's link at exponential intervals, for as long as the event loop runs."""

    def change_link() -> None:
        link.set_profile(draw_worker_link(local, generator))
        schedule_link_change(link, local, generator)

    if local.link_change_seconds is not None:
        delay_seconds = generator.expovariate(1 / local.link_change_seconds)
        asyncio.get_running_loop().call_later(delay_seconds, change_link)
