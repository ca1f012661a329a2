"""A local cluster as a Python object.

    with LocalCluster(directory, load_config(preset="tiny"), attacks=["zeros,count=2"]) as cluster:
        cluster.wait_for_steps(5)
        cluster.signal_node("verifier-3", signal.SIGKILL)
        cluster.wait_until_finished()
    summary = create_summary(cluster.run_directory)

Entering creates the run, or resumes the one in `directory`. Leaving kills every node, which is
safe at any moment because only durable steps are reported.
"""

import contextlib
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.dashboard.monitor import URL_FILE_NAME
from stagewise.data.text_sources import publish_text_token_files
from stagewise.data.version import check_data_version
from stagewise.deployment.access.local_keys import read_worker_keys
from stagewise.deployment.access.provisioning import provision_run
from stagewise.deployment.configuration.constraints import check_continuation
from stagewise.deployment.configuration.launch_settings import (
    list_recorded_settings,
    lower_quorum,
    note_recorded_quorum,
    read_launch_settings,
    restore_quorum,
    write_launch_settings,
)
from stagewise.deployment.configuration.run_update import (
    check_file_is_current,
    check_verifier_addition,
    replace_history,
)
from stagewise.deployment.control import NoLeaderError, call_leader
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.exports.checkpoint_metadata import (
    find_checkpoint_metadata,
    replace_checkpoint,
    store_checkpoint_metadata,
)
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.phases.lineage import read_lineage, store_lineage
from stagewise.deployment.run_data import prepare_sampler
from stagewise.deployment.run_directory import RunDirectory
from stagewise.file_limit import raise_open_file_limit
from stagewise.launcher.attackers import extend_attack_plan, read_attack_plan, write_attack_plan
from stagewise.launcher.messages import NodeExited, NodeSpec, Role
from stagewise.launcher.resources import lock_run_directory, reserve_addresses
from stagewise.launcher.supervisor import Supervisor
from stagewise.launcher.topology import create_node_specs, get_verifier_count
from stagewise.launcher.traffic import TrafficMeter
from stagewise.model.huggingface import check_checkpoint_weights
from stagewise.protocol.settings import apply_stored_settings, get_shared_settings
from stagewise.protocol.status import GetStatus, RunStatus
from stagewise.storage.files import flush_ledger
from stagewise.storage.settings import assign_revision, identify_settings, is_based_on
from stagewise.transport.peers import list_removed_verifiers, remove_verifiers

POLL_INTERVAL_SECONDS = 0.2
STATUS_TIMEOUT_SECONDS = 10.0
MAX_STARTUP_FAILURE_COUNT = 4
LOG_TAIL_BYTES = 4096


def read_existing_config(run_directory: RunDirectory) -> RunConfig | None:
    """Return the configuration of the run to resume, or None if the run has not started."""
    if run_directory.bundles_directory.exists() or _is_node_bundle(run_directory):
        raise DeploymentError(
            f"{run_directory.path} belongs to a run of `stagewise init`, which a local launch "
            "would fork. For a trial, `stagewise restore` a backup into a new directory. For a new "
            "run, use another --run-dir."
        )
    if run_directory.has_ledger():
        config, recorded = (
            run_directory.read_config(),
            read_longest_ledger(run_directory)[1].settings,
        )
        if recorded and not is_based_on(config, recorded):  # A `configure` lost its reply.
            known = map(identify_settings, list_recorded_settings(run_directory))
            if identify_settings(get_shared_settings(config)) not in known:  # The file has edits.
                check_file_is_current(run_directory, recorded, config)
            config = apply_stored_settings(config, recorded)
        return restore_quorum(run_directory, config)
    if run_directory.list_credential_names() and not run_directory.new_run_marker.exists():
        raise DeploymentError(
            f"{run_directory.path} belongs to a run, but nodes/ has no copy of its ledger. "
            "Restore nodes/, or use another --run-dir for a new run."
        )
    return None


def _is_node_bundle(run_directory: RunDirectory) -> bool:
    """A local run that has started has the credentials of a coordinator and of a verifier."""
    roles = {name.partition("-")[0] for name in run_directory.list_credential_names()}
    return run_directory.has_ledger() and len(roles & {"coordinator", "verifier"}) == 1


class LocalCluster:
    """One launch of a run. Node names are `ROLE-INDEX`, or `worker-STAGE-SLOT`."""

    node_hook: str | None = None
    """The `NodeSpec.hook` of every node. A subclass sets it to instrument the processes."""

    def __init__(self, directory: Path, config: RunConfig, attacks: Sequence[str] = ()) -> None:
        self.run_directory = RunDirectory(directory.resolve())
        self.config = config
        """After the start, includes the addresses of the nodes."""
        self.nodes: dict[str, NodeSpec] = {}
        self._attacks = attacks
        self._stack = contextlib.ExitStack()
        self._first_step_count: int | None = None
        self._has_progressed = False

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            lock_descriptor = stack.enter_context(lock_run_directory(self.run_directory))
            self._prepare_run(stack)
            raise_open_file_limit()
            stack.callback(self.run_directory.renew_launch_marker)
            stack.callback(self._flush_ledgers)
            stack.callback(self._traffic.store_totals)
            specs = list(self.nodes.values())
            self._supervisor = Supervisor(self.run_directory, specs, lock_descriptor)
            stack.callback(self._supervisor.close)
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stack.close()

    def list_nodes(self, role: Role | None = None, stage_index: int | None = None) -> list[str]:
        return [
            name
            for name, spec in self.nodes.items()
            if role in (None, spec.role) and stage_index in (None, spec.stage_index)
        ]

    def get_pid(self, name: str) -> int | None:
        return self._supervisor.get_pid(name)

    def signal_node(self, name: str, signal_number: signal.Signals) -> None:
        """Send a signal to a node, if it is running. A node that dies is restarted."""
        self._supervisor.signal_node(name, signal_number)

    def stop_node(self, name: str) -> None:
        """Kill a node, and keep it down until `start_node`."""
        self._supervisor.stop_node(name)

    def start_node(self, name: str) -> None:
        self._supervisor.start_node(name)

    def erase_node(self, name: str) -> None:
        """Kill a node, delete its data directory, and start it again."""
        self.stop_node(name)
        shutil.rmtree(self.run_directory.get_node_directory(name))
        self.start_node(name)

    def take_exits(self) -> Iterator[NodeExited]:
        """Yield the exits since the previous call, other than evictions and `stop_node`."""
        return self._supervisor.take_exits()

    def read_log_tail(self, name: str, line_count: int) -> str:
        with self.run_directory.get_log_file(name).open("rb") as log_file:
            log_file.seek(max(0, log_file.seek(0, os.SEEK_END) - LOG_TAIL_BYTES))
            return "\n".join(log_file.read().decode(errors="replace").splitlines()[-line_count:])

    def get_status(self) -> RunStatus | None:
        """Return the leader's status, or None while no coordinator leads."""
        self._check_startup()
        byte_counts = self._traffic.read_byte_counts()
        try:
            status = call_leader(
                self.run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS, self.config
            )
        except NoLeaderError:
            return None
        self._traffic.add_status(status, byte_counts)
        if self._first_step_count is None:
            self._first_step_count = status.committed_step_count
        self._has_progressed |= status.committed_step_count > self._first_step_count
        return status

    def get_dashboard_url(self, coordinator_name: str) -> str | None:
        path = self.run_directory.get_monitoring_directory(coordinator_name) / URL_FILE_NAME
        with contextlib.suppress(FileNotFoundError):
            return path.read_text().strip()
        return None

    def wait_until(
        self, condition: Callable[[RunStatus], object], timeout_seconds: float = 300.0
    ) -> RunStatus:
        """Return the first status that satisfies `condition`, or raise `TimeoutError`."""
        deadline = time.monotonic() + timeout_seconds
        while (status := self.get_status()) is None or not condition(status):
            if time.monotonic() > deadline:
                progress = status and (status.state, status.committed_step_count, status.stalls)
                raise TimeoutError(f"after {timeout_seconds:g} s the status is {progress}")
            time.sleep(POLL_INTERVAL_SECONDS)
        return status

    def wait_for_steps(self, step_count: int, timeout_seconds: float = 300.0) -> RunStatus:
        """Wait until the run has `step_count` committed steps in total."""
        return self.wait_until(
            lambda status: status.committed_step_count >= step_count, timeout_seconds
        )

    def wait_until_finished(self, timeout_seconds: float = 300.0) -> RunStatus:
        return self.wait_for_steps(self.config.training.step_count, timeout_seconds)

    def _prepare_run(self, stack: contextlib.ExitStack) -> None:
        config, run_directory = self.config, self.run_directory
        existing = read_existing_config(run_directory)
        previous = existing or config
        relay_count = config.model.stage_count * config.local.relays_per_stage
        cluster = replace(
            config.cluster,
            coordinators=reserve_addresses(
                previous.cluster.coordinators, config.local.coordinator_count, stack
            ),
            verifiers=reserve_addresses(
                previous.cluster.verifiers, get_verifier_count(config), stack
            ),
            relays=reserve_addresses(previous.cluster.relays, relay_count, stack),
        )
        removed_names = list_removed_verifiers(existing.cluster.verifiers) if existing else []
        cluster = replace(cluster, verifiers=remove_verifiers(cluster.verifiers, removed_names))
        worker_count = config.local.workers_per_stage
        scheduling = replace(config.scheduling, min_workers_per_stage=worker_count)
        _, state = read_longest_ledger(run_directory)
        launch, self.config = lower_quorum(
            note_recorded_quorum(read_launch_settings(run_directory), state.settings),
            replace(config, cluster=cluster, scheduling=scheduling),
        )
        self.config = replace_history(self.config, ())
        metadata_location = find_checkpoint_metadata(run_directory, config)
        data_config = replace_checkpoint(config, metadata_location)
        if existing:
            check_continuation(existing, self.config)
            if len(cluster.verifiers) > len(existing.cluster.verifiers):
                check_verifier_addition(state, len(existing.cluster.verifiers))
            predecessors = (get_shared_settings(run_directory.read_config()), state.settings)
            self.config = assign_revision(self.config, *predecessors)
        lineage = read_lineage(run_directory, config)
        is_new_data = state.data is None or config.data.revision > state.data.revision
        sampler = prepare_sampler(run_directory, data_config, lineage, is_new_data)
        check_data_version(state.data, sampler.version)
        if existing is None and config.model.checkpoint:
            check_checkpoint_weights(config.model)
        plan = extend_attack_plan(read_attack_plan(run_directory), self._attacks, config)
        write_launch_settings(run_directory, replace(launch, checkpoint=config.model.checkpoint))
        run_directory.store_launch_path()
        authority = provision_run(run_directory, self.config)
        store_checkpoint_metadata(run_directory, metadata_location)
        store_lineage(run_directory, lineage)
        publish_text_token_files(run_directory.path, config.data.revision, sampler.text_token_files)
        write_attack_plan(run_directory, plan)
        run_directory.nodes_file.unlink(missing_ok=True)
        run_directory.summary_file.unlink(missing_ok=True)
        specs = create_node_specs(
            self.config, authority, plan.attacks, read_worker_keys(run_directory)
        )
        if existing:  # A restore revokes the invitation of an evicted worker that it lacks.
            specs = [spec for spec in specs if spec.name not in state.revoked_invitation_ids]
        self.nodes = {
            spec.name: replace(spec, hook=self.node_hook, node_index=index)
            for index, spec in enumerate(specs)
        }
        commit_count = state.committed_step_count + state.discarded_step_count
        self._traffic = TrafficMeter(run_directory, self.nodes.values(), commit_count)

    def _flush_ledgers(self) -> None:
        """Killed nodes leave their last records in SQLite's write-ahead log."""
        for name in (*self.list_nodes("coordinator"), *self.list_nodes("verifier")):
            flush_ledger(self.run_directory.get_node_directory(name))

    def _check_startup(self) -> None:
        """Raise if a node keeps failing before any step commits, since restarts will not help."""
        if not self._supervisor.is_running:
            raise DeploymentError("the parent process of the nodes ended. Run again to resume.")
        if self._has_progressed:
            return
        for name in self.nodes:
            if self._supervisor.get_failure_count(name) >= MAX_STARTUP_FAILURE_COUNT:
                log_file = self.run_directory.get_log_file(name)
                raise DeploymentError(
                    f"{name} keeps failing. {log_file} ends with:\n{self.read_log_tail(name, 12)}"
                )
