"""What a forked process does to become one node of a local cluster."""

import functools
import math
import os
import pkgutil
import random

import numpy as np
import torch

import stagewise.relay.node
import stagewise.verifier.node  # noqa: F401  Loaded once, before the forks.
from stagewise.adversaries.attacker import Attacker, AttackObserver
from stagewise.adversaries.engine import AttackingEngine
from stagewise.adversaries.exchange import DirectoryExchange
from stagewise.adversaries.executor import AttackingExecutor
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.deployment.errors import EXIT_EVICTED
from stagewise.deployment.nodes.logs import configure_logging
from stagewise.deployment.nodes.trusted_nodes import (
    run_until_signal,
    serve_coordinator,
    serve_relay,
    serve_verifier,
    start_local_run,
)
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.files import create_directory
from stagewise.launcher.attackers import FirstAttack, record_first_attack
from stagewise.launcher.messages import NodeSpec, WorkerSpec
from stagewise.launcher.topology import schedule_link_change
from stagewise.launcher.traffic import share_process_traffic
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.numerics.parallel import set_task_thread_count
from stagewise.protocol.records import AttemptId
from stagewise.transport.identity import WorkerKey
from stagewise.transport.system import count_cores, create_host, run_event_loop
from stagewise.worker.engine import Engine
from stagewise.worker.errors import EvictedError
from stagewise.worker.node import run_worker


def run_node_process(run_directory: RunDirectory, spec: NodeSpec) -> int:
    """Run the node until it stops, and return its exit status."""
    configure_logging()
    create_directory(run_directory.get_node_directory(spec.name))
    share_process_traffic(run_directory, spec)
    if spec.hook is not None:
        pkgutil.resolve_name(spec.hook)(run_directory, spec)
    if spec.worker is not None:
        return run_worker_process(run_directory, spec, spec.worker)
    set_task_thread_count(count_cores())
    if spec.name == FIRST_COORDINATOR_NAME:
        start_local_run(run_directory)
    nodes = {"coordinator": serve_coordinator, "relay": serve_relay}
    run_until_signal(nodes.get(spec.role, serve_verifier)(run_directory, spec.name, spec.link))
    return 0


def run_worker_process(run_directory: RunDirectory, spec: NodeSpec, worker: WorkerSpec) -> int:
    os.nice(worker.niceness)
    # A fork copies the global generators, which a `module:Class` adversary may use.
    for seed_generator in (random.seed, np.random.seed, torch.default_generator.manual_seed):
        seed_generator(worker.seed)
    directory = run_directory.get_node_directory(spec.name)
    host = create_host(directory, worker.invitation.authority_certificate, spec.link)
    key = WorkerKey(worker.private_key)
    create_executor = functools.partial(_create_executor, run_directory, spec.name, worker)

    async def run_with_link_changes() -> None:
        local, compute_rate = run_directory.read_config().local, math.inf
        if local.worker_gflops is not None:
            compute_rate = 1e9 * local.worker_gflops
        if host.link is not None:
            schedule_link_change(host.link, local, random.Random(worker.seed))
        await run_worker(
            host,
            worker.invitation,
            key,
            create_executor,
            name=spec.name,
            compute_rate=compute_rate,
            engine_class=AttackingEngine if worker.attack else Engine,
        )

    try:
        run_event_loop(run_with_link_changes())
    except EvictedError as error:
        print(error)
        return EXIT_EVICTED
    return 0


def _create_executor(
    run_directory: RunDirectory, name: str, worker: WorkerSpec, layout: StageLayout
) -> StageExecutor:
    if worker.attack is None:
        return StageExecutor(layout, "cpu", worker.uses_reference_backend)

    class FirstAttackRecorder(AttackObserver):
        def record_attack(self, attempt: AttemptId) -> None:
            record_first_attack(run_directory, name, FirstAttack(attempt.step, attempt.number))

    attacker = Attacker(FirstAttackRecorder())
    exchange = DirectoryExchange(run_directory.launcher_directory / "exchange")
    attacker.start_attack(parse_attack_spec(worker.attack), worker.seed, exchange)
    return AttackingExecutor(layout, attacker)
