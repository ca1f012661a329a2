"""Divides the nodes of one run among several machines, each of which starts its own."""

import argparse
import hashlib

from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.deployment.access.provisioning import provision_run
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.files import replace_file
from stagewise.launcher.heap import get_memory_limit
from stagewise.launcher.messages import NodeSpec
from stagewise.launcher.topology import get_verifier_count
from stagewise.transport.authority import (
    Authority,
    save_credentials,
)

COORDINATOR_PORT_OFFSET, RELAY_PORT_OFFSET = 100, 200


def add_machine_options(parser: argparse.ArgumentParser, is_required: bool) -> None:
    parser.add_argument(
        "--machines",
        type=lambda text: text.split(","),
        required=is_required,
        help="host names, separated by commas",
    )
    parser.add_argument("--index", type=int, required=is_required, help="this machine's index")
    parser.add_argument(
        "--secret", required=is_required, help="the run's keys are derived from this text"
    )
    parser.add_argument("--port", type=int, default=9000)


def assign_addresses(
    config: RunConfig, machines: list[str], first_port: int, spread: int = 0
) -> RunConfig:
    """The last `spread` machines get only workers, unless they are all."""
    hosts = machines[: len(machines) - spread] or machines

    def list_addresses(count: int, port: int) -> tuple[str, ...]:
        return tuple(f"{hosts[index % len(hosts)]}:{port + index}" for index in range(count))

    relay_count = config.model.stage_count * config.local.relays_per_stage

    cluster = replace(
        config.cluster,
        verifiers=list_addresses(get_verifier_count(config), first_port),
        relays=list_addresses(relay_count, first_port + RELAY_PORT_OFFSET),
        coordinators=list_addresses(
            config.local.coordinator_count, first_port + COORDINATOR_PORT_OFFSET
        ),
    )
    scheduling = replace(config.scheduling, min_workers_per_stage=config.local.workers_per_stage)
    total_gib = len(machines) * get_memory_limit() // 2**30
    local = replace(config.local, memory_limit_gib=config.local.memory_limit_gib or total_gib)
    return replace(config, cluster=cluster, scheduling=scheduling, local=local)


def get_machine_index(spec: NodeSpec, config: RunConfig, machine_count: int, spread: int) -> int:
    number = int(spec.name.rpartition("-")[2])
    if spec.role != "worker":
        return number % (machine_count - spread or machine_count)
    if spread == 0:
        return spec.stage_index % machine_count
    position = spec.stage_index * config.local.workers_per_stage + number
    return machine_count - spread + position % spread


def provision_machine(
    run_directory: RunDirectory, config: RunConfig, secret: str, creates_ledger: bool
) -> Authority:
    """Write the run file, and the credentials that every machine derives from `secret`."""
    authority = Authority.create(hashlib.sha256(secret.encode()).digest())
    save_credentials(run_directory.get_credentials_directory(OPERATOR_NAME), authority)
    provision_run(run_directory, config)
    if creates_ledger:
        replace_file(run_directory.new_run_marker, b"")
    return authority
