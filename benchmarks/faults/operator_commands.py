"""Runs random operator commands during faults, and records each confirmation in the history."""

import contextlib
import random
import re
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from stagewise.audit.run import audit_run
from stagewise.deployment.access.provisioning import update_run_files
from stagewise.deployment.backups.restore import restore_backup
from stagewise.deployment.control import STATUS_TIMEOUT_SECONDS, NoLeaderError, call_leader
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.status import GetStatus, RunStatus
from stagewise.storage.files import read_records, read_state
from stagewise.testing.history.events import OPERATOR_NODE, ChangeConfirmed, EventWriter
from stagewise.testing.history.history import History
from stagewise.testing.history.recorder import describe_status
from tests.cluster import STAGEWISE_COMMAND

NODE_NAME = f"{OPERATOR_NODE}-commands"
OPERATOR_OVERRIDES = (
    "storage.checkpoint_interval_steps=10",
    "storage.snapshot_interval_steps=8",
    "local.pin_workers=false",
    "scheduling.rebalance_seconds=2",
)
"""Gives a short run checkpoints, garbage collection and moves of workers."""
SETTING_VALUES = {
    "optimizer.learning_rate": (0.003, 0.005),
    "training.max_steps_in_flight": (2, 4, 4, 4),
    "compression.hand_off": ("bfloat16", "int8", "int8", "int8"),
    "scheduling.participation": (0.54, 0.7),
}


class RandomOperator:
    """A command may fail during a fault, but only with an error message."""

    def __init__(self, run_directory: RunDirectory, seed: int) -> None:
        self._run_directory = run_directory
        self._generator = random.Random(seed)
        self._writer = EventWriter(run_directory.path, NODE_NAME)
        self.outcome_counts = Counter[str]()

    def run_random_command(self) -> None:
        with contextlib.suppress(NoLeaderError):
            request = (GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS)
            status = call_leader(self._run_directory, *request)
            self._writer.write_event(describe_status(status, NODE_NAME))
            commands = [self._change_settings, self._create_backup]
            # Rollbacks of the first steps would keep the run from reaching its attacks.
            commands += [self._roll_back_run] if len(status.retained_steps) > 1 else []
            self._generator.choice(commands)(status)

    def _change_settings(self, status: RunStatus) -> None:
        choice = self._generator.choice
        options = [f"--set={key}={choice(values)}" for key, values in SETTING_VALUES.items()]
        output = self._run_command("configure", *options)
        for revision, step in re.findall(r"Revision (\d+) applies from step (\d+)", output):
            event = ChangeConfirmed("settings", int(revision), int(step), node=NODE_NAME)
            self._writer.write_event(event)

    def _roll_back_run(self, status: RunStatus) -> None:
        steps = (0, *status.retained_steps)
        (step_count,) = self._generator.choices(steps, [4**index for index in range(len(steps))])
        output = self._run_command("rollback", f"--step={step_count}", "--yes")
        for previous_count in re.findall(r"Rolled back from (\d+)", output):
            event = ChangeConfirmed("rollback", step_count, int(previous_count), node=NODE_NAME)
            self._writer.write_event(event)

    def _create_backup(self, status: RunStatus) -> None:
        output_directory = self._run_directory.path / "backups" / str(time.time_ns())
        if self._run_command("backup", f"--output={output_directory}"):
            min_count = describe_status(status).attempt_count
            assert read_state(output_directory).attempt_count >= min_count, output_directory

    def _run_command(self, name: str, *options: str) -> str:
        command = [*STAGEWISE_COMMAND, name, str(self._run_directory.path), *options]
        start_time = time.monotonic()
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode in (0, 1) and "Traceback" not in result.stderr, result
        self.outcome_counts[f"failed {name}" if result.returncode else name] += 1
        last_line = (result.stdout + result.stderr).splitlines()[-1]
        print(f"{name}, {time.monotonic() - start_time:.0f} s: {last_line}", flush=True)
        return result.stdout


def check_backups(run_directory: RunDirectory, history: History) -> Iterator[str]:
    """Each backup of a stopped run is a prefix of its ledger, and restores to an intact run."""
    for backup in run_directory.path.glob("backups/[0-9]*"):
        records = list(read_records(backup))
        if records != history.records[: len(records)]:
            yield f"{backup} has records that the ledger lacks"
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            copy = RunDirectory(shutil.copytree(backup, directory / "backup"))
            config = copy.read_config()
            # The run's own verifiers and etcd have later records.
            verifiers = reserve_addresses([], len(config.cluster.verifiers), stack)
            cluster = replace(config.cluster, verifiers=verifiers, etcd_endpoints=())
            update_run_files(copy, replace(config, cluster=cluster))
            restore_backup(copy.path, RunDirectory(directory / "run"), is_paused=False)
            yield from audit_run(RunDirectory(directory / "run")).violations
