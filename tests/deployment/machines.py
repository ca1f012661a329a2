"""A deployment as the guide describes it: a directory and a process for each node, on loopback."""

import contextlib
import json
import shutil
import subprocess
import time

from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from tests.cluster import STAGEWISE_COMMAND, create_overrides, invoke_command

TIMEOUT_SECONDS = 300
OVERRIDES = ["monitoring.dashboard=false", "verification.min_live_workers=1"]


def wait_until(condition):
    """Return the first true result of `condition`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.2)
    return result


def is_running(directory, name):
    with open_ledger(RunDirectory(directory)) as ledger:
        return name in ledger.running_names


class Machines(contextlib.ExitStack):
    """`root / NAME` is the disk of a machine, and `operator` is the directory of `init`."""

    def __init__(self, root, verifier_count, *overrides):
        super().__init__()
        self.root, self.operator = root, root / "operator"
        self.names = ["coordinator-0", *(f"verifier-{index}" for index in range(verifier_count))]
        self.processes = {}
        coordinator, *self.verifier_addresses = reserve_addresses([], len(self.names), self)
        settings = [*create_overrides(100_000, stage_count=1), *OVERRIDES, *overrides]
        invoke_command(
            "init",
            self.operator,
            f"--coordinator={coordinator}",
            f"--verifier={','.join(self.verifier_addresses)}",
            *(f"--set={setting}" for setting in settings),
        )
        self.copy_bundles()

    def copy_bundles(self):
        """Replace the disk of every trusted node with its bundle."""
        for name in self.names:
            self.replace_disk(name, self.operator / "bundles" / name)

    def replace_disk(self, name, source):
        shutil.rmtree(self.root / name, ignore_errors=True)
        shutil.copytree(source, self.root / name)

    def start_nodes(self, *names, options=()):
        for name in names or self.names:
            self._start_process(name, name.partition("-")[0], self.root / name, *options)

    def start_run(self):
        self.start_nodes()
        invoke_command("start", self.operator)

    def start_worker(self, name, invitation, *options):
        """Type `invitation` at the prompt, as the README says."""
        self._start_process(
            name, "worker", "--device=cpu", "--state-dir", self.root / name, *options
        )
        self.processes[name].stdin.write(f"{invitation}\n".encode())
        self.processes[name].stdin.close()

    def kill_nodes(self, *names):
        for name in names or self.names:
            self.processes[name].kill()
            self.processes[name].wait()

    def read_output(self, name):
        return (self.root / f"{name}.log").read_text()

    def create_invitation(self):
        return invoke_command("invite", self.operator).strip()

    def get_status(self):
        return json.loads(invoke_command("status", self.operator, "--json"))

    def wait_for_status(self, condition):
        return wait_until(lambda: condition(status := self.get_status()) and status)

    def wait_for_more_steps(self, step_count):
        first_count = self.wait_for_status(lambda s: s["is_current"])["committed_step_count"]
        return self.wait_for_status(lambda s: s["committed_step_count"] >= first_count + step_count)

    def pause_run(self):
        """Return the number of committed steps."""
        invoke_command("pause", self.operator)
        return self.wait_for_status(lambda s: s["state"] == "paused")["committed_step_count"]

    def _start_process(self, name, *arguments):
        with (self.root / f"{name}.log").open("wb") as log_file:
            command = [*STAGEWISE_COMMAND, *map(str, arguments)]
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=log_file, stderr=subprocess.STDOUT
            )
        self.processes[name] = self.enter_context(process)
        self.callback(process.kill)
