"""The fault matrix: one kind of fault strikes one role, once in each phase of a step.

Before each fault, one new attacker joins each stage, so 10% of the live workers attack.
"""

import contextlib
import itertools
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from stagewise.launcher.attackers import read_attack_plan
from stagewise.testing.history.events import get_history_directory
from tests.cluster import run_command
from tests.etcd import EtcdCluster
from tests.promises.instrumentation import PHASES, POLL_SECONDS
from tests.promises.recorded_cluster import (
    DEFAULT_COMPRESSION,
    TIMEOUT_SECONDS,
    RecordedCluster,
    check_history,
    find_worker,
)

STAGE_COUNT = 3
HONEST_WORKERS_PER_STAGE = 9
ROLES = {
    "sqlite": ("worker", "verifier", "leader"),
    "etcd": ("worker", "verifier", "leader", "standby", "etcd"),
}
FAULTS = ("restart", "kill", "pause", "partition", "block_inbound", "block_outbound", "erase")
"""`restart` and `erase` start the node again at once. The others last until steps commit."""
LEADERLESS_SECONDS = 6.0
"""The length of an outage of the only coordinator, during which nothing can commit."""


class Scenario(NamedTuple):
    backend: str
    role: str
    fault: str
    phases: Sequence[str] = PHASES

    def __str__(self) -> str:
        return f"{self.backend}-{self.role}-{self.fault}"


def list_scenarios() -> list[Scenario]:
    return [
        Scenario(backend, role, fault)
        for backend, roles in ROLES.items()
        for role, fault in itertools.product(roles, FAULTS)
    ]


def run_scenario(directory: Path, scenario: Scenario) -> dict[str, float]:
    """Raise on a violation. Return, by phase, the longest interval between two commits."""
    with contextlib.ExitStack() as stack:
        etcd, overrides = None, ["local.verifier_count=4", *DEFAULT_COMPRESSION]
        if scenario.backend == "etcd":
            etcd = stack.enter_context(contextlib.closing(EtcdCluster(directory / "etcd")))
            etcd.start()
            overrides += [
                "local.coordinator_count=3",
                f"cluster.etcd_endpoints={[*etcd.endpoints]}",
            ]
        attacks = [
            f"mixed,count={len(scenario.phases)},stage={stage_index},start_step=2"
            for stage_index in range(STAGE_COUNT)
        ]
        cluster = RecordedCluster(
            directory / "run",
            attacks,
            overrides,
            uses_proxies=True,
            stage_count=STAGE_COUNT,
            workers_per_stage=HONEST_WORKERS_PER_STAGE + len(scenario.phases),
            microbatch_count=40,
        )
        with cluster:
            intervals = _run_phases(cluster, etcd, scenario)
            crashes = [item for item in cluster.take_exits() if item.exit_code != -signal.SIGKILL]
        assert not crashes, crashes
        history = check_history(cluster)
        run_command("audit", cluster.run_directory.path)
    commit_times = [step.commit.unix_time for step in history.timeline.steps]
    return {
        phase: max(
            later - earlier
            for earlier, later in itertools.pairwise(commit_times)
            if later > start_time and earlier < end_time
        )
        for phase, (start_time, end_time) in intervals.items()
    }


def _run_phases(
    cluster: RecordedCluster, etcd: EtcdCluster | None, scenario: Scenario
) -> dict[str, tuple[float, float]]:
    attackers = sorted(read_attack_plan(cluster.run_directory).attacks)
    honest_workers = [name for name in cluster.list_nodes("worker") if name not in attackers]
    absences = {name: contextlib.ExitStack() for name in attackers}
    with cluster.hold_in_phase("verifier-0", "flow"):
        for name in attackers:
            cluster.stop_node(name)
    for name in attackers:
        absences[name].enter_context(cluster.record_outage(name))
    cluster.wait_for_steps(3)
    intervals = {}
    for index, phase in enumerate(scenario.phases):
        leader = _wait_for_full_strength(cluster, honest_workers)
        victim = _choose_victim(cluster, scenario.role, leader, honest_workers, index)
        new_attackers = attackers[index :: len(scenario.phases)]
        for name in new_attackers:
            absences[name].close()
        _start_attackers(cluster, new_attackers)
        sees_phase = scenario.role in ("verifier", "worker")
        with contextlib.ExitStack() as outage:
            with cluster.hold_in_phase(victim if sees_phase else leader, phase):
                start_time = time.time()
                outage.enter_context(_inject_fault(cluster, etcd, victim, scenario.fault))
            if (scenario.backend, scenario.role) != ("sqlite", "leader"):
                cluster.wait_for_more_steps(3)
            elif scenario.fault not in ("restart", "erase"):
                time.sleep(LEADERLESS_SECONDS)
        cluster.wait_for_more_steps(3)
        intervals[phase] = (start_time, time.time())
        for name in new_attackers:
            cluster.wait_until(lambda status, name=name: find_worker(status, name).evidence)
        if scenario.role == "worker":
            cluster.wait_for_contribution(victim)
    _wait_for_full_strength(cluster, honest_workers)
    if scenario.role == "verifier":
        _require_service(cluster, victim)
        _wait_for_full_strength(cluster, honest_workers)
    return intervals


def _require_service(cluster: RecordedCluster, verifier: str) -> None:
    """Require that `verifier` commits steps. As the standby, it gets a stage only by a failure."""

    def list_owners(status):
        return [stage.owner for stage in status.stages]

    owners = list_owners(cluster.wait_until(lambda status: status.state == "training"))
    if verifier not in owners:
        with _inject_fault(cluster, None, owners[1], "kill"):
            cluster.wait_until(lambda status: verifier in list_owners(status))
            cluster.wait_for_more_steps(3)


def _wait_for_full_strength(cluster: RecordedCluster, honest_workers: Sequence[str]) -> str:
    """Wait for all verifiers and workers, and a separate owner of each stage. Return the leader."""
    return cluster.wait_until(
        lambda status: (
            status.state == "training"
            and len({stage.owner for stage in status.stages}) == len(status.stages)
            and not any("verifier-" in warning for warning in status.warnings)
            and all(find_worker(status, name).state != "offline" for name in honest_workers)
        )
    ).leader


def _choose_victim(
    cluster: RecordedCluster,
    role: str,
    leader: str,
    honest_workers: Sequence[str],
    fault_index: int,
) -> str:
    if role == "standby":
        return next(name for name in cluster.list_nodes("coordinator") if name != leader)
    if role == "worker":
        return next(name for name in honest_workers if cluster.nodes[name].stage_index == 1)
    if role == "etcd":
        # Each fault moves the leader on to the next endpoint.
        return f"etcd-{fault_index % len(cluster.config.cluster.etcd_endpoints)}"
    if role == "verifier":
        return cluster.wait_until(lambda status: status.state == "training").stages[1].owner
    return leader


def _start_attackers(cluster: RecordedCluster, names: Sequence[str]) -> None:
    """Return as soon as one has a task. An eviction follows within a few attempts."""
    paths = [get_history_directory(cluster.run_directory.path) / f"{name}.jsonl" for name in names]

    def count_tasks() -> int:
        return sum(path.read_bytes().count(b"TaskReceived") for path in paths)

    task_count, deadline = count_tasks(), time.monotonic() + TIMEOUT_SECONDS
    for name in names:
        cluster.start_node(name)
    while count_tasks() == task_count:
        assert time.monotonic() < deadline, f"none of {names} got a task"
        time.sleep(POLL_SECONDS)


@contextlib.contextmanager
def _inject_fault(
    cluster: RecordedCluster, etcd: EtcdCluster | None, victim: str, fault: str
) -> Iterator[None]:
    """The fault heals when the block ends."""
    if fault in ("partition", "block_inbound", "block_outbound"):
        cluster.network.is_blocked = lambda sender, receiver: (
            (sender == victim and fault != "block_inbound")
            or (receiver == victim and fault != "block_outbound")
        )
        with cluster.record_outage(victim):
            yield
        cluster.network.is_blocked = lambda sender, receiver: False
    elif victim.startswith("etcd"):
        _fail_etcd(etcd, int(victim.removeprefix("etcd-")), fault)
        yield
        etcd.start()
    elif fault == "pause":
        with cluster.pause_nodes(victim):
            yield
    elif fault == "kill":
        with cluster.stop_nodes(victim):
            yield
    elif fault == "erase":
        cluster.erase_node(victim)
        yield
    else:
        cluster.stop_node(victim)
        cluster.start_node(victim)
        yield


def _fail_etcd(etcd: EtcdCluster, member_index: int, fault: str) -> None:
    """A member cannot rejoin without its data, so `erase` empties all members."""
    if fault == "erase":
        etcd.erase()
    elif fault == "pause":
        etcd.pause_member(member_index)
    else:
        etcd.kill_member(member_index)
        if fault == "restart":
            etcd.start()
