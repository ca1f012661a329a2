"""A deployment whose operator's commands are interrupted at random, and then repeated."""

import asyncio
import contextlib
import itertools
import shutil
import signal
import socket
import time

from msgspec.structs import replace

from stagewise.deployment.control import get_run_status, request_leader_state
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.blob_id import get_blob_path
from stagewise.transport.invitation import parse_invitation
from stagewise.transport.system import create_host
from stagewise.worker.errors import EvictedError, RefusedInvitationError
from stagewise.worker.joining import Joiner
from tests.cluster import create_overrides
from tests.deployment.forked_commands import Interruption, start_process
from tests.deployment.machines import OVERRIDES

TIMEOUT_SECONDS = 180
COORDINATOR = "coordinator-0"
INTERRUPTION_PROBABILITY = 0.8
EFFECT_COUNTS = {"backup": 40, "configure": 25, "init": 35, "restore": 8, "rotate-credentials": 15}
"""About how many effects a command has. An interruption at a later one does nothing."""
DEFAULT_EFFECT_COUNT = 4
SETTINGS = (
    *create_overrides(1_000_000, stage_count=1, microbatch_count=4),
    *OVERRIDES,
    "storage.checkpoint_interval_steps=10",
    "storage.checkpoint_count=2",
    "storage.snapshot_interval_steps=4",
    "storage.route_step_count=2",
)


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out: {description}"
        time.sleep(0.05)
    return result


class InterruptedDeployment(contextlib.ExitStack):
    """Each node is a process with its own loopback alias, and so counts as a machine."""

    def __init__(self, root, generator):
        super().__init__()
        self.root, self.generator = root, generator
        self.operator = RunDirectory(root / "phase-0")
        self.addresses, self.processes = {}, {}
        self._counter = itertools.count()
        self.callback(lambda: self.kill_processes(*self.processes))

    def create_path(self, prefix):
        return self.root / f"{prefix}-{next(self._counter)}"

    def allocate_address(self, name):
        host = f"127.0.0.{2 + len(self.addresses)}"
        reservation = self.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((host, 0))
        return self.addresses.setdefault(name, f"{host}:{reservation.getsockname()[1]}")

    def create_run(self, verifier_names):
        self.run_command(
            "init",
            self.operator.path,
            "--preset=tiny",
            f"--coordinator={self.allocate_address(COORDINATOR)}",
            f"--verifier={','.join(map(self.allocate_address, verifier_names))}",
            *(f"--set={setting}" for setting in SETTINGS),
        )

    def draw_interruption(self, effect_count):
        signal_number = self.generator.choice([signal.SIGINT, signal.SIGKILL])
        return Interruption(signal_number, self.generator.randrange(effect_count))

    def run_once(self, *arguments, interruption=None):
        """Return the exit status and the output."""
        path, start_time = self.create_path("output"), time.monotonic()
        process = self.processes["command"] = start_process(arguments, path, interruption)
        process.join(TIMEOUT_SECONDS)
        text = " ".join(map(str, arguments)).replace(f"{self.root}/", "")[:100]
        print(f"{text}: {interruption}, {process.exitcode}, {time.monotonic() - start_time:.1f} s")
        assert process.exitcode is not None, f"timed out: {path.read_text()}"
        return process.exitcode, path.read_text()

    def run_command(self, *arguments, refusal=None, effect_count=None):
        """Return the output of the last attempt, which succeeds or has the text `refusal`."""
        effect_count = effect_count or EFFECT_COUNTS.get(arguments[0], DEFAULT_EFFECT_COUNT)
        interruption, status = self.draw_interruption(effect_count), None
        if self.generator.random() < INTERRUPTION_PROBABILITY:
            status, output = self.run_once(*arguments, interruption=interruption)
        if status != 0:
            status, output = self.run_once(*arguments)
        assert status == 0 or (refusal and refusal in output), output
        return output

    def get_disk(self, name):
        return RunDirectory(self.root / "disks" / name)

    def install_bundle(self, name):
        shutil.rmtree(self.get_disk(name).path, ignore_errors=True)
        shutil.copytree(self.operator.get_bundle(name).path, self.get_disk(name).path)

    def install_credentials(self, name):
        source, disk = self.operator.get_bundle(name).path, self.get_disk(name).path
        shutil.copytree(source / "credentials", disk / "credentials", dirs_exist_ok=True)

    def start_nodes(self, *names):
        for name in names:
            arguments = name.partition("-")[0], self.get_disk(name).path
            self.processes[name] = start_process(arguments, self.root / f"{name}.log")
        for name in names:
            wait_until(lambda name=name: self._is_listening(name), f"{name} listens")

    def start_worker(self, invitation):
        arguments = "worker", invitation, "--device=cpu", "--state-dir", self.root / "worker"
        self.processes["worker"] = start_process(arguments, self.root / "worker.log")

    def kill_processes(self, *names):
        for name in names:
            self.processes[name].kill()
            self.processes.pop(name).join()

    def wait_for_status(self, condition, description):
        statuses = []

        def check_status():
            statuses[:] = [status := get_run_status(self.operator)]
            return status.is_current and status.leader_unix_time and condition(status) and status

        try:
            return wait_until(check_status, description)
        except AssertionError as error:
            raise AssertionError(f"{error}: {statuses[0].stalls} {statuses[0].warnings}") from None

    def get_state(self):
        return request_leader_state(self.operator)

    def count_copies(self, blob_id, names):
        disks = (self.get_disk(name).get_node_directory(name) for name in names)
        return sum((disk / get_blob_path(blob_id)).exists() for disk in disks)

    def join_run(self, text, key, verifier_names, is_enrolled):
        """Join as a worker that never computes. Return its ID, or the type of its refusal."""
        addresses = {name: self.addresses[name] for name in verifier_names}
        invitation = replace(parse_invitation(text), entry_points=addresses)

        async def join_owner():
            host = create_host(self.root, invitation.authority_certificate)
            joiner = Joiner(host, invitation, key, "", 1e6, addresses if is_enrolled else {})
            try:
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    connection, admission = await joiner.join_owner(None)
            except (EvictedError, RefusedInvitationError) as error:
                return type(error)
            except TimeoutError:
                raise AssertionError(f"timed out: {joiner.last_error}") from None
            connection.close("joined")
            return admission.worker_id

        return asyncio.run(join_owner())

    def _is_listening(self, name):
        assert self.processes[name].is_alive(), (self.root / f"{name}.log").read_text()
        host, port = self.addresses[name].split(":")
        with socket.socket() as client:
            return client.connect_ex((host, int(port))) == 0
