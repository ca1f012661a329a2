"""Overlaps random faults on a recorded cluster with 10% attackers, and checks its history.

python -m benchmarks.faults.random_faults --seed 0 --episodes 20
python -m benchmarks.faults.random_faults --stages 16 --workers-per-stage 30 --no-partitions

An episode is up to four faults at once, of which at most one erases a disk. All of them heal, and
then steps must commit. With `--operator`, `configure`, `rollback` and `backup` run throughout, and
workers move between stages. The directory of a failed run is kept.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.faults.operator_commands import OPERATOR_OVERRIDES, RandomOperator, check_backups
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.storage.blob_id import get_blob_path
from stagewise.testing.history.checker import count_attempts_to_evict
from tests.cluster import run_command
from tests.etcd import EtcdCluster
from tests.promises.recorded_cluster import DEFAULT_COMPRESSION, RecordedCluster, check_history

ATTACKER_FRACTION = 0.1
MICROBATCHES_PER_WORKER = 8.5
MAX_FAULT_COUNT = 4
MEAN_GAP_SECONDS = 1.0


def draw_victims(cluster: RecordedCluster, generator: random.Random) -> list[str]:
    stage_index = generator.randrange(cluster.config.model.stage_count)
    workers = cluster.list_nodes("worker")
    return generator.choice(
        [
            [generator.choice(cluster.list_nodes("coordinator"))],
            [generator.choice(cluster.list_nodes("verifier"))],
            [generator.choice(cluster.list_nodes("verifier"))],
            generator.sample(workers, len(workers) // 5),
            cluster.list_nodes("worker", stage_index),
            cluster.list_nodes(),
        ]
    )


def has_two_copies(cluster: RecordedCluster) -> bool:
    """The guarantees cover the loss of a second disk only after the first is repaired."""
    _, state = read_longest_ledger(cluster.run_directory)
    return all(
        (cluster.run_directory.get_node_directory(name) / get_blob_path(blob_id)).exists()
        for stage_index, holders in enumerate(state.holders)
        for blob_id in state.get_stage_blobs(stage_index)
        for name in holders
    )


def run_episode(cluster: RecordedCluster, generator: random.Random, kinds: list[str]) -> list[str]:
    """Return the kinds of the faults that were injected."""
    injected, blocked_routes = [], set()
    with contextlib.ExitStack() as outages:
        for _ in range(generator.randint(1, MAX_FAULT_COUNT)):
            kind, victims = generator.choice(kinds), draw_victims(cluster, generator)
            if kind == "kill":
                outages.enter_context(cluster.stop_nodes(*victims))
            elif kind == "pause":
                outages.enter_context(cluster.pause_nodes(*victims))
            elif kind == "partition":
                others = generator.sample(cluster.list_nodes(), len(cluster.nodes) // 2)
                blocked_routes.update((victim, other) for victim in victims for other in others)
                cluster.network.is_blocked = lambda *route: route in blocked_routes
            elif kind == "erase" and not injected:
                cluster.wait_until(lambda status: has_two_copies(cluster))
                cluster.erase_node(victims[0])
            else:
                continue
            injected.append(kind)
            time.sleep(generator.expovariate(1 / MEAN_GAP_SECONDS))
        blocked_routes.clear()
    cluster.wait_for_more_steps(3)
    return injected


@contextlib.contextmanager
def run_commands_concurrently(operator: RandomOperator) -> Iterator[None]:
    is_stopped = threading.Event()

    def run_commands() -> None:
        while not is_stopped.wait(MEAN_GAP_SECONDS):
            operator.run_random_command()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(run_commands)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()
    print(dict(operator.outcome_counts))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--episodes", type=int, default=20)
    parser.add_argument("--stages", type=int, default=4)
    parser.add_argument("--workers-per-stage", type=int, default=10)
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE of the run file")
    parser.add_argument("--etcd", action="store_true", help="also adds a standby coordinator")
    parser.add_argument("--no-partitions", action="store_true", help="run without the proxies")
    parser.add_argument("--operator", action="store_true", help="also run operator commands")
    arguments = parser.parse_args()
    generator, directory = random.Random(arguments.seed), Path(tempfile.mkdtemp())
    print(f"the run is in {directory}", flush=True)
    kinds = ["kill", "pause", "erase", *([] if arguments.no_partitions else ["partition"])]
    attacker_count = round(ATTACKER_FRACTION * arguments.stages * arguments.workers_per_stage)
    # The attacks start throughout the run, which has at least three steps for each episode.
    attacks = [
        f"mixed,count=1,start_step={step}"
        for step in generator.sample(
            range(max(3 * arguments.episodes, attacker_count)), attacker_count
        )
    ]
    overrides = [f"training.seed={arguments.seed}", *DEFAULT_COMPRESSION, *arguments.set]
    overrides += OPERATOR_OVERRIDES if arguments.operator else ()
    fault_counts = Counter[str]()
    with contextlib.ExitStack() as stack:
        if arguments.etcd:
            etcd = stack.enter_context(contextlib.closing(EtcdCluster(directory / "etcd")))
            etcd.start()
            overrides += [
                "local.coordinator_count=2",
                f"cluster.etcd_endpoints={[*etcd.endpoints]}",
            ]
        with RecordedCluster(
            directory / "run",
            attacks,
            overrides,
            uses_proxies=not arguments.no_partitions,
            stage_count=arguments.stages,
            workers_per_stage=arguments.workers_per_stage,
            microbatch_count=round(MICROBATCHES_PER_WORKER * arguments.workers_per_stage),
        ) as cluster:
            cluster.wait_for_steps(1)
            with contextlib.ExitStack() as commands:
                if arguments.operator:
                    operator = RandomOperator(cluster.run_directory, arguments.seed)
                    commands.enter_context(run_commands_concurrently(operator))
                for _ in range(arguments.episodes):
                    fault_counts.update(run_episode(cluster, generator, kinds))
            status = cluster.wait_for_more_steps(20)
            crashes = [item for item in cluster.take_exits() if item.exit_code != -signal.SIGKILL]
        assert not crashes, crashes
        history = check_history(cluster)
        run_command("audit", cluster.run_directory.path)
    assert not (violations := list(check_backups(cluster.run_directory, history))), violations
    attempt_counts = count_attempts_to_evict(history)
    print(
        f"no violation in {len(history.events)} events: {dict(fault_counts)}, "
        f"{status.committed_step_count} steps, {status.refused_attempt_count} refusals, "
        f"{len(history.timeline.evictions)} evictions; {len(attempt_counts)} attackers remained "
        f"at most {max(attempt_counts.values(), default=0)} attempts; load {os.getloadavg()[0]:.0f}"
    )
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
