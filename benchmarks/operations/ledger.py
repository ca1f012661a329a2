"""Measures the ledger on a synthetic history of 16 stages with 30 contributors each.

    python -m benchmarks.operations.ledger --step-count 50000

All nodes run in this process, with real SQLite files, TLS connections and, optionally, etcd.
"""

import asyncio
import shutil
import statistics
import tempfile
import time
from collections.abc import Iterator
from contextlib import AsyncExitStack, ExitStack, closing, contextmanager, suppress
from pathlib import Path

import click
import psutil
from msgspec.structs import replace

from stagewise.audit.ledger import audit_ledger
from stagewise.audit.report import AuditReport
from stagewise.config import ClusterConfig, RunConfig
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.etcd_log import open_shared_log
from stagewise.storage.files import open_local_log, read_state
from stagewise.storage.ledger import Ledger
from stagewise.storage.mirror import LedgerMirror
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME
from stagewise.transport.authority import (
    Authority,
)
from stagewise.transport.peers import Peers
from stagewise.transport.system import create_host, run_event_loop
from tests.etcd import EtcdCluster, find_free_ports
from tests.storage.records import (
    create_commit,
    create_first_records,
    generate_history,
    write_ledger,
)

APPEND_COUNT = 200


@contextmanager
def measure_time(label: str) -> Iterator[None]:
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    yield
    print(
        f"{label}: {time.perf_counter() - start_time:.3f} s, "
        f"{time.process_time() - start_cpu_time:.3f} CPU s, "
        f"resident {psutil.Process().memory_info().rss / 2**20:.0f} MiB",
        flush=True,
    )


class Nodes:
    """Starts nodes that stop when `stack` closes."""

    def __init__(self, directory: Path, config: RunConfig, stack: AsyncExitStack) -> None:
        self._directory, self._config, self._stack = directory, config, stack
        self._authority = Authority.create()

    def _open_node(self, name: str):
        log = open_local_log(self._directory / name)
        self._stack.push_async_callback(log.close)
        return create_host(self._directory / name, self._authority.issue_credentials(name)), log

    async def start_mirror(self, index: int) -> LedgerMirror:
        host, log = self._open_node(f"verifier-{index}")
        mirror = LedgerMirror(host, self._config, log)
        await mirror.open()
        listener = await host.network.listen(
            self._config.cluster.verifiers[index],
            lambda connection: setattr(connection, "handler", mirror.handle_request),
        )
        self._stack.callback(listener.close)
        return mirror

    async def start_leader(self) -> Ledger:
        host, log = self._open_node("coordinator-0")
        if shared_log := open_shared_log(self._config.cluster, "run"):
            self._stack.push_async_callback(shared_log.close)
        peers = self._stack.enter_context(closing(Peers(host, self._config.cluster)))
        ledger = Ledger(
            host, self._config, "coordinator-0", peers, log, shared_log, needs_receipts=False
        )
        await ledger.acquire_leadership()
        self._stack.push_async_callback(cancel_task, asyncio.create_task(ledger.run_replication()))
        return ledger


async def cancel_task(task: asyncio.Task) -> None:
    await asyncio.sleep(0.5)  # The mirrors finish their writes before their logs close.
    task.cancel()
    with suppress(asyncio.CancelledError):
        await task


async def measure_start(directory: Path, config: RunConfig, label: str) -> None:
    async with AsyncExitStack() as stack:
        nodes, indices = Nodes(directory, config, stack), range(len(config.cluster.verifiers))
        with measure_time(label):
            mirrors = await asyncio.gather(*map(nodes.start_mirror, indices))
            ledger = await nodes.start_leader()
            for mirror in mirrors:
                await mirror.wait_until_current()
        if label == "restart of all nodes":
            await measure_appends(ledger)


async def measure_appends(ledger: Ledger) -> None:
    durations = []
    for _ in range(APPEND_COUNT):
        commit, start_time = create_commit(ledger.state), time.perf_counter()
        await ledger.append(commit)
        durations.append(1000 * (time.perf_counter() - start_time))
        await asyncio.sleep(0.02)
    percentiles = statistics.quantiles(durations, n=100)
    print(f"append: median {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")


@click.command(help=__doc__)
@click.option("--step-count", default=50_000)
@click.option("--verifier-count", default=3)
@click.option("--etcd", "has_etcd", is_flag=True)
def main(step_count: int, verifier_count: int, has_etcd: bool) -> None:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        addresses = tuple(f"127.0.0.1:{port}" for port in find_free_ports(1 + verifier_count))
        cluster = ClusterConfig(coordinators=addresses[:1], verifiers=addresses[1:])
        if has_etcd:
            etcd = stack.enter_context(closing(EtcdCluster(directory / "etcd")))
            etcd.start()
            cluster = replace(cluster, etcd_endpoints=etcd.endpoints)
        config, coordinator = RunConfig(cluster=cluster), directory / "coordinator-0"
        verifiers = [directory / f"verifier-{index}" for index in range(verifier_count)]
        write_ledger(coordinator, generate_history(create_first_records(16, 30), step_count))
        print(f"ledger file: {(coordinator / LEDGER_FILE_NAME).stat().st_size / 1e6:.0f} MB")
        for verifier in verifiers:
            shutil.copytree(coordinator, verifier)
        run_event_loop(measure_start(directory, config, "first start, without checkpoints"))
        run_event_loop(measure_start(directory, config, "restart of all nodes"))
        for node in (verifiers[0], coordinator):
            shutil.rmtree(node)
            run_event_loop(measure_start(directory, config, f"restart with an empty {node.name}"))
        with measure_time("read_state"):
            read_state(coordinator)
        report = AuditReport()
        with measure_time(f"audit of {verifier_count + 1} copies"):
            audit_ledger(
                RunDirectory(coordinator.parent), [coordinator, *verifiers], cluster, report
            )
        assert not report.violations, report.violations


if __name__ == "__main__":
    main()
