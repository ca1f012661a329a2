"""The process of one role in `python -m benchmarks.real_size`."""

import contextlib
import functools
import math
import sys
from collections.abc import Iterator
from pathlib import Path

from benchmarks.real_size.neighbour import install_neighbour
from benchmarks.real_size.timers import install_timers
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


def replace_result(owner: object, method_name: str, result: object) -> None:
    """The method still runs, so its time and its memory count."""
    method = getattr(owner, method_name)

    def run_method(*arguments: object) -> object:
        method(*arguments)
        return result

    setattr(owner, method_name, run_method)


@contextlib.contextmanager
def mark_snapshot(directory: Path, role: str) -> Iterator[None]:
    (marker := directory / f"snapshot-{role}").touch()
    try:
        yield
    finally:
        marker.unlink()


def install_verifier(directory: Path) -> None:
    replace_result(Inspector, "find_flags", {})
    replace_result(UploadChecksum, "evaluate_upload", None)
    replace_result(inspection, "measure_upload", (1.0, None))
    replace_result(known_answers, "are_known_losses_right", True)
    tasks.MAX_COMPRESSING_UPLINK_BYTES_PER_SECOND = math.inf  # As for workers on home links.
    replace_result(StageStorage, "_compute_snapshot_offset", 0)  # As on a machine of its own.
    store_snapshot = HostedStage._store_snapshot

    async def store_marked_snapshot(*arguments: object) -> None:
        with mark_snapshot(directory, "verifier"):
            await store_snapshot(*arguments)

    HostedStage._store_snapshot = store_marked_snapshot


def main() -> None:
    role, directory, stage_index = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
    if role.startswith("workers"):
        return run_event_loop(run_workers(RunDirectory(directory), stage_index, int(role[-1])))
    name = "coordinator-0"
    if role == "verifier":
        name = f"verifier-{stage_index}"
        install_verifier(directory)
        install_timers(directory)
    elif role.startswith("neighbour"):
        name, marker = f"verifier-{role[-1]}", functools.partial(mark_snapshot, directory, role)
        install_neighbour(stage_index, float(sys.argv[4]), marker)
    run_command([name.partition("-")[0], str(directory / "bundles" / name)])


if __name__ == "__main__":
    main()
