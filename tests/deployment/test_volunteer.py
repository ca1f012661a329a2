"""The state directory and the exit of `stagewise worker`."""

import subprocess
import sys

from stagewise.deployment.volunteer import (
    KEY_FILE_NAME,
    open_identity,
    read_known_verifiers,
    save_known_verifiers,
)

INTERRUPTED_PROGRAM = """
import asyncio, signal, threading
from stagewise.cli.worker import _run_with_display, create_console

async def run_node(progress, drain):
    computation = asyncio.create_task(asyncio.to_thread(threading.Event().wait))
    signal.raise_signal(signal.SIGINT)
    await drain.wait()
    signal.raise_signal(signal.SIGINT)
    await computation

asyncio.run(_run_with_display(create_console(), run_node))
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


def test_second_interrupt_waits_for_no_computation_and_reports_no_unknown_total():
    command = [sys.executable, "-c", INTERRUPTED_PROGRAM]
    output = subprocess.check_output(command, text=True, timeout=60)
    assert output.endswith("Left the run.\n")
