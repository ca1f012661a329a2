"""The state directory and the exit of `stagewise worker`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from stagewise.config import ClusterConfig
from stagewise.deployment.errors import EXIT_EVICTED, EXIT_REFUSED, DeploymentError
from stagewise.deployment.nodes.volunteer import (
    INVITATION_FILE_NAME,
    KEY_FILE_NAME,
    find_last_state_directory,
    open_identity,
    read_invitation,
    read_known_verifiers,
    record_refusal,
    save_invitation,
    save_known_verifiers,
)
from stagewise.transport.authority import (
    Authority,
)
from stagewise.transport.identity import SECRET_BYTES
from stagewise.transport.invitation import create_invitation, format_invitation

INVITATION = create_invitation(
    Authority.create(bytes(SECRET_BYTES)), ClusterConfig(verifiers=("host:1",))
)
INTERRUPTED_PROGRAM = """
import asyncio, contextlib, pathlib, signal, threading
from stagewise.cli.worker import DataUsage, Limits, Supervisor, _run_with_display

async def run_node(progress, drain):
    computation = asyncio.create_task(asyncio.to_thread(threading.Event().wait))
    signal.raise_signal(signal.SIGINT)
    await drain.wait()
    signal.raise_signal(signal.SIGINT)
    await computation

supervisor = Supervisor(run_node, Limits(), DataUsage(pathlib.Path()))
asyncio.run(_run_with_display(supervisor, contextlib.ExitStack()))
"""


def test_only_the_enrolled_key_keeps_the_known_verifiers(tmp_path):
    addresses = {"verifier-0": "host:1"}
    with open_identity(tmp_path):
        save_known_verifiers(tmp_path, "run", addresses)
    with open_identity(tmp_path):
        assert read_known_verifiers(tmp_path, "run") == addresses
    (tmp_path / KEY_FILE_NAME).unlink()
    with open_identity(tmp_path):
        assert read_known_verifiers(tmp_path, "run") == {}


def test_second_interrupt_waits_for_no_computation_and_reports_no_unknown_total(tmp_path):
    command = [sys.executable, "-c", INTERRUPTED_PROGRAM]
    output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=60)
    assert output.endswith("Left the run.\n")


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "utf-16-be"])
def test_invitation_file_may_have_the_encoding_of_any_editor_or_shell(tmp_path, encoding):
    (tmp_path / "saved.txt").write_text(f"{format_invitation(INVITATION)}\r\n", encoding)
    assert read_invitation(str(tmp_path / "saved.txt")) == INVITATION


def test_error_distinguishes_a_missing_file_from_one_with_other_text(tmp_path):
    with pytest.raises(DeploymentError, match="neither an existing file"):
        read_invitation(str(path := tmp_path / "saved.txt"))
    path.write_text(f"Welcome!\n{format_invitation(INVITATION)}\n")
    with pytest.raises(DeploymentError, match="one invitation and nothing else"):
        read_invitation(str(path))


def test_each_worker_of_a_machine_finds_a_free_identity_of_the_latest_run(tmp_path):
    directories = [tmp_path / name for name in ("old-run/a", "run/b", "run/a")]
    for unix_time, directory in enumerate(directories):
        save_invitation(directory, INVITATION)
        os.utime(directory / INVITATION_FILE_NAME, (unix_time, unix_time))
    assert find_last_state_directory(tmp_path) == directories[2]
    with open_identity(directories[2]):
        assert find_last_state_directory(tmp_path) == directories[1]
        with open_identity(directories[1]):
            assert find_last_state_directory(tmp_path) is None


def test_evicted_identity_is_selected_only_if_its_run_has_no_other(tmp_path):
    _, valid, evicted = directories = [tmp_path / name for name in ("old/a", "run/b", "run/a")]
    for unix_time, directory in enumerate(directories):
        save_invitation(directory, INVITATION)
        os.utime(directory / INVITATION_FILE_NAME, (unix_time, unix_time))
    record_refusal(evicted)
    assert find_last_state_directory(tmp_path) == valid
    with open_identity(valid):
        assert find_last_state_directory(tmp_path) == evicted
    save_invitation(evicted, INVITATION)
    assert find_last_state_directory(tmp_path) == evicted


def test_unit_restarts_after_no_permanent_refusal():
    unit = Path(__file__).parents[2].joinpath("deploy/stagewise-worker.service").read_text()
    assert f"RestartPreventExitStatus={EXIT_EVICTED} {EXIT_REFUSED}\n" in unit
