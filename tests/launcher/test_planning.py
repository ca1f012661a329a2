"""The launcher's decisions that need no running node."""

import contextlib
import socket
import statistics

import pytest
from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher import resources
from stagewise.launcher.attackers import AttackPlan, extend_attack_plan
from stagewise.launcher.topology import create_node_specs
from stagewise.transport.authority import (
    Authority,
)
from stagewise.transport.invitation import open_ticket
from stagewise.transport.peers import parse_address
from tests.cluster import create_config

AUTHORITY = Authority.create(bytes(32))


def create_worker_specs(preset, *overrides):
    config = load_config(preset=preset, overrides=overrides)
    config = replace(config, cluster=ClusterConfig(verifiers=("127.0.0.1:1",)))
    return [spec for spec in create_node_specs(config, AUTHORITY, {}) if spec.worker]


def test_home_links_follow_the_scaled_distribution_and_the_seed():
    links = [spec.link for spec in create_worker_specs("home")]
    median_uplink = statistics.median(link.uplink_bits_per_second for link in links)
    assert len(links) == 480
    assert median_uplink == pytest.approx(50e6 * 10 / 256, rel=0.15)
    assert all(0.002 <= link.round_trip_seconds <= 0.015 for link in links)
    assert links == [spec.link for spec in create_worker_specs("home")]
    assert links != [spec.link for spec in create_worker_specs("home", "training.seed=1")]


def test_each_worker_has_its_own_key_and_an_invitation_for_its_stage():
    specs = create_worker_specs("tiny", "local.bfloat16_worker_fraction=0.2")
    assert len({spec.worker.private_key for spec in specs}) == len(specs)
    assert sum(spec.worker.uses_reference_backend for spec in specs) == 96
    for spec in specs:
        ticket = open_ticket(AUTHORITY.ticket_keys, spec.worker.invitation.ticket)
        assert (ticket.stage_index, spec.link) == (spec.stage_index, None)


def test_resume_keeps_attackers_and_adds_only_new_arguments():
    config = create_config(workers_per_stage=3)
    plan = extend_attack_plan(AttackPlan(), ["zeros,stage=1"], config)
    assert extend_attack_plan(plan, [], config) == plan
    assert extend_attack_plan(plan, ["Zeros, stage=1"], config) == plan
    extended = extend_attack_plan(plan, ["noise,stage=1,count=2"], config)
    assert len(extended.attacks) == 3 and plan.attacks.items() <= extended.attacks.items()
    with pytest.raises(DeploymentError, match="already attacks"):
        extend_attack_plan(extended, ["scale,stage=1"], config)


def test_ports_are_reused_if_free_and_replaced_if_taken():
    with contextlib.ExitStack() as stack:
        previous = resources.reserve_addresses([], 2, stack)
        stack.enter_context(socket.create_server(parse_address(previous[1])))
        addresses = resources.reserve_addresses(previous, 3, stack)
    assert addresses[0] == previous[0] and len({*addresses, previous[1]}) == 4


def test_second_launcher_is_refused(tmp_path):
    with contextlib.ExitStack() as stack:
        stack.enter_context(resources.lock_run_directory(RunDirectory(tmp_path)))
        with pytest.raises(DeploymentError, match="another `stagewise local`"):
            stack.enter_context(resources.lock_run_directory(RunDirectory(tmp_path)))
