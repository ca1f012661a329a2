"""A real-process cluster that records its history, and the checks that follow a run."""

import contextlib
import json
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import asdict
from torch import Tensor

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.config import CompressionConfig
from stagewise.data.sampler import Sampler
from stagewise.deployment.committed_model import open_committed_model
from stagewise.deployment.control import call_leader
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.attackers import read_attack_plan
from stagewise.launcher.cluster import LocalCluster
from stagewise.model.initialization import create_initial_weights
from stagewise.model.labels import compute_loss_divisor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.protocol.base import Done
from stagewise.protocol.status import EvictWorker, RunStatus, SetPaused, WorkerStatus
from stagewise.storage.files import read_records
from stagewise.testing.history.checker import find_violations
from stagewise.testing.history.events import (
    Event,
    EventWriter,
    EvictionConfirmed,
    EvictionRequested,
    OutageEnded,
    read_events,
)
from stagewise.testing.history.history import History
from stagewise.testing.history.recorder import describe_status
from stagewise.training.single_process import SingleProcessTrainer
from stagewise.transport.peers import get_node_addresses
from tests.cluster import create_config
from tests.promises.instrumentation import (
    POLL_SECONDS,
    get_breakpoint_file,
    get_gradient_file,
    get_reached_file,
    get_routes_file,
)
from tests.promises.proxy import ProxyNetwork

TIMEOUT_SECONDS = 300.0
UNLIMITED_STEP_COUNT = 10**6
MAX_ROUNDING_ERROR = 2e-3
"""Of one value of a gradient, relative to the RMS of its row."""
SMALL_MODEL = ("model.hidden_size=32", "model.intermediate_size=64", "monitoring.dashboard=false")
OVERLAP = ("training.max_steps_in_flight=4", "training.overlap_ramp_steps=0", "optimizer.name=muon")
DEFAULT_COMPRESSION = tuple(
    f"compression.{key}={value}" for key, value in asdict(CompressionConfig()).items()
)


class RecordedCluster(LocalCluster):
    """Every status that the test reads becomes part of the history."""

    node_hook = "tests.promises.instrumentation:instrument_node"

    def __init__(
        self,
        directory: Path,
        attacks: Sequence[str] = (),
        overrides: Sequence[str] = (),
        uses_proxies: bool = False,
        steps: int = UNLIMITED_STEP_COUNT,
        **sizes: int,
    ) -> None:
        config = create_config([*SMALL_MODEL, *OVERLAP, *overrides], steps=steps, **sizes)
        super().__init__(directory, config, attacks)
        self._uses_proxies = uses_proxies

    def _prepare_run(self, stack: contextlib.ExitStack) -> None:
        super()._prepare_run(stack)
        writer = EventWriter(self.run_directory.path, "operator")
        self._writer = stack.enter_context(contextlib.closing(writer))
        if not self._uses_proxies:
            return
        self.network = stack.enter_context(contextlib.closing(ProxyNetwork()))
        servers = get_node_addresses(self.config.cluster)
        for index, url in enumerate(self.config.cluster.etcd_endpoints):
            servers[f"etcd-{index}"] = url.removeprefix("http://")
        routes = {
            client: {
                address: self.network.add_route(client, server, address)
                for server, address in servers.items()
                if spec.role != "worker" or server.startswith("verifier")
            }
            for client, spec in self.nodes.items()
        }
        get_routes_file(self.run_directory).write_text(json.dumps(routes))

    def record_event(self, event: Event) -> None:
        self._writer.write_event(event)

    def get_status(self) -> RunStatus | None:
        if (status := super().get_status()) is not None:
            self.record_event(describe_status(status))
        return status

    def wait_for_more_steps(self, step_count: int) -> RunStatus:
        """Steps count even if a rollback removes them."""

        def count_commits(status: RunStatus) -> int:
            return status.committed_step_count + status.discarded_step_count

        first_count = count_commits(self.wait_until(lambda status: status.state != "stalled"))
        return self.wait_until(lambda status: count_commits(status) >= first_count + step_count)

    def wait_for_contribution(self, name: str) -> RunStatus:
        """Wait until the worker contributes to a further committed step."""
        count = find_worker(self.wait_for_steps(1), name).committed_step_count
        return self.wait_until(
            lambda status: find_worker(status, name).committed_step_count > count
        )

    def pause_after_steps(self, step_count: int) -> None:
        """End all attempts, so that stopping the cluster interrupts no commit."""
        self.wait_for_more_steps(step_count)
        call_leader(self.run_directory, SetPaused(is_paused=True), Done, config=self.config)
        self.wait_until(lambda status: status.state == "paused")

    def evict_worker(self, worker_id: int) -> None:
        self.record_event(EvictionRequested(worker_id, node="operator"))
        call_leader(self.run_directory, EvictWorker(worker_id, "a test"), Done, config=self.config)
        self.record_event(EvictionConfirmed(worker_id, node="operator"))

    @contextlib.contextmanager
    def hold_in_phase(self, name: str, phase: str) -> Iterator[None]:
        """Enter when the node is in `phase`. The node stays blocked there until the block ends."""
        reached_file = get_reached_file(self.run_directory, name)
        get_breakpoint_file(self.run_directory, name, phase).touch()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not reached_file.exists():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{name} did not reach {phase}: {self.get_status()}")
            time.sleep(POLL_SECONDS)
        try:
            yield
        finally:
            reached_file.unlink()

    @contextlib.contextmanager
    def record_outage(self, *names: str) -> Iterator[None]:
        """Declare that the nodes can deliver nothing during the block."""
        start_time = time.monotonic()
        yield
        for name in names:
            self.record_event(OutageEnded(start_time, node=name))

    @contextlib.contextmanager
    def stop_nodes(self, *names: str) -> Iterator[None]:
        for name in names:
            self.stop_node(name)
        with self.record_outage(*names):
            yield
        for name in names:
            self.start_node(name)

    @contextlib.contextmanager
    def pause_nodes(self, *names: str) -> Iterator[None]:
        for name in names:
            self.signal_node(name, signal.SIGSTOP)
        with self.record_outage(*names):
            yield
        for name in names:
            self.signal_node(name, signal.SIGCONT)


def find_worker(status: RunStatus, name: str) -> WorkerStatus:
    return next(worker for worker in status.workers if worker.name == name)


def read_history(run_directory: RunDirectory) -> History:
    """Read the history of a stopped run."""
    directory, _ = read_longest_ledger(run_directory)
    attacks = read_attack_plan(run_directory).attacks
    return History(
        config=run_directory.read_config(),
        events=read_events(run_directory.path),
        records=list(read_records(directory)),
        attacks={name: parse_attack_spec(text) for name, text in attacks.items()},
        get_samples=Sampler(run_directory.read_config()).get_samples,
    )


def check_history(cluster: LocalCluster) -> History:
    history = read_history(cluster.run_directory)
    assert history.timeline.steps
    assert not (violations := find_violations(history)), violations[:10]
    return history


def check_single_process_equivalence(cluster: LocalCluster, history: History) -> None:
    """Compare the run with one process that uses the same samples and weight versions."""
    config, steps = cluster.config, history.timeline.steps
    trainer, losses = SingleProcessTrainer(config), []
    layouts = [create_layout(config.model, index) for index in range(config.model.stage_count)]
    for step in steps:
        attempt, batch = step.commit.attempt, history.get_samples(list(step.samples.values()))
        loss, gradients = trainer.compute_gradients(batch, step.commit.staleness)
        for index, (expected, placement) in enumerate(zip(gradients, step.placements, strict=True)):
            [event] = history.sums[attempt, index, placement.owner]
            gradient_sum = np.load(get_gradient_file(cluster.run_directory, event))
            gradient = torch.from_numpy(gradient_sum) / compute_loss_divisor(batch[:, 1:])
            error = gradient.dist(expected) / expected.norm()
            assert error < 1e-3, f"the gradient of stage {index} in {attempt} has error {error}"
            copy_rounding_errors(layouts[index], gradient, expected)
        trainer.apply_gradients(gradients)
        losses.append(loss)
    torch.testing.assert_close([step.commit.loss for step in steps], losses, rtol=1e-5, atol=0)
    with open_committed_model(cluster.run_directory) as model:
        assert model.step == len(steps)
        for index, expected in enumerate(trainer.weights):
            change = expected - create_initial_weights(layouts[index], config.training.seed)
            error = (model.load_stage_weights(index) - expected).norm() / change.norm()
            assert error < 3e-4, f"the weight change of stage {index} has relative error {error}"


def copy_rounding_errors(layout: StageLayout, source: Tensor, target: Tensor) -> None:
    """Move each value of `target` toward `source`, by at most `MAX_ROUNDING_ERROR`.

    AdamW's first direction is the gradient's sign. Near zero, the workers' 15-bit products and
    float32 can differ in it. See journal/equivalence-test.md.
    """
    sources = layout.split(source)
    for name, values in layout.split(target).items():
        limit = MAX_ROUNDING_ERROR * values.square().mean(-1, keepdim=True).sqrt()
        values.copy_(sources[name].clamp(values - limit, values + limit))
