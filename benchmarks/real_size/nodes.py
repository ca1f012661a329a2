"""The process of one role in `python -m benchmarks.real_size`."""

import contextlib
import functools
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from stagewise.detection.audits.claims import Claim

from benchmarks.real_size.neighbour import install_neighbour
from benchmarks.real_size.timers import install_timers
from benchmarks.real_size.workers import run_workers
from stagewise.cli.main import main as run_command
from stagewise.codecs.gradient import GradientCodec
from stagewise.deployment.run_directory import RunDirectory
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.uploads import declaration
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.transport.system import run_event_loop
from stagewise.verifier.attempt import challenge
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
    replace_result(GradientCodec, "find_mismatch", None)
    replace_result(challenge, "has_absent_token_gradient", False)
    replace_result(GradientCodec, "has_impossible_scale", False)
    replace_result(declaration, "compute_excess", np.zeros(1))
    challenge.MAX_SUM_ERROR = np.inf
    replace_result(Claim, "compute_deviation", 0.0)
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
    elif role == "neighbour":
        name = f"verifier-{1 - stage_index}"
        install_neighbour(float(sys.argv[4]), functools.partial(mark_snapshot, directory, role))
    run_command([name.partition("-")[0], str(directory / "bundles" / name)])


if __name__ == "__main__":
    main()
