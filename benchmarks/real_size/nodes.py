"""The process of one role in `python -m benchmarks.real_size`."""

import asyncio
import contextlib
import functools
import math
import sys
from collections.abc import Iterator
from pathlib import Path

from benchmarks.real_size.neighbour import discard_large_files, ignore_free_space, install_neighbour
from benchmarks.real_size.timers import install_timers
from benchmarks.real_size.transfers import TRANSFERS, wait_for_steps
from benchmarks.real_size.workers import run_workers
from stagewise.cli.main import main as run_command
from stagewise.deployment.run_directory import RunDirectory
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.transport.system import run_event_loop
from stagewise.verifier import tasks
from stagewise.verifier.attempt import inspection, known_answers
from stagewise.verifier.durability import StageStorage
from stagewise.verifier.hosting import HostedStage
from stagewise.verifier.scheduling.pool import WorkerPool

LOAD_MARKER_NAME = "loaded"


def replace_result(owner: object, method_name: str, result: object) -> None:
    """The method still runs, so its time and its memory count."""
    method = getattr(owner, method_name)

    def run_method(*arguments: object) -> object:
        method(*arguments)
        return result

    setattr(owner, method_name, run_method)


@contextlib.contextmanager
def mark_transfer(directory: Path, role: str) -> Iterator[None]:
    (marker := directory / f"transfer-{role}").touch()
    try:
        yield
    finally:
        marker.unlink()


def install_verifier(directory: Path) -> None:
    replace_result(Inspector, "find_flags", {})
    replace_result(UploadChecksum, "evaluate_upload", None)
    replace_result(inspection, "measure_upload", (1.0, None))
    replace_result(known_answers, "are_known_losses_right", True)
    WorkerPool.can_replace = lambda *_, **__: False  # A late worker would lighten the load.
    tasks.MAX_COMPRESSING_UPLINK_BYTES_PER_SECOND = math.inf  # As for workers on home links.
    replace_result(StageStorage, "_compute_snapshot_offset", 0)  # As on a machine of its own.
    store_snapshot = HostedStage._store_snapshot

    async def store_marked_snapshot(*arguments: object) -> None:
        with mark_transfer(directory, "verifier"):
            await store_snapshot(*arguments)

    HostedStage._store_snapshot = store_marked_snapshot


def install_standby(directory: Path) -> None:
    load_stage = HostedStage._load_stage

    async def load_marked_stage(*arguments: object) -> object:
        stage = await load_stage(*arguments)
        (directory / LOAD_MARKER_NAME).touch()
        return stage

    install_verifier(directory)
    HostedStage._load_stage = load_marked_stage


async def run_transfer(role: str, directory: Path, stage_index: int, step_count: int) -> None:
    discard_large_files()
    state = await wait_for_steps(run_directory := RunDirectory(directory), step_count)
    with mark_transfer(directory, role):
        await TRANSFERS[role](run_directory, stage_index, state)
    await asyncio.Event().wait()


def main() -> None:
    role, directory, stage_index = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
    if role.startswith("workers"):
        return run_event_loop(run_workers(RunDirectory(directory), stage_index, int(role[-1])))
    if role in TRANSFERS:
        return run_event_loop(run_transfer(role, directory, stage_index, int(sys.argv[5])))
    name, config = "coordinator-0", RunDirectory(directory).read_config()
    ignore_free_space()
    if role == "standby":
        name = f"verifier-{config.model.stage_count}"
        install_standby(directory)
    elif role == "verifier":
        name = f"verifier-{stage_index}"
        install_verifier(directory)
        install_timers(directory)
    elif role.startswith("neighbour"):
        name, marker = f"verifier-{role[-1]}", functools.partial(mark_transfer, directory, role)
        install_neighbour(stage_index, float(sys.argv[4]), marker)
    run_command([name.partition("-")[0], str(directory / "bundles" / name)])


if __name__ == "__main__":
    main()
