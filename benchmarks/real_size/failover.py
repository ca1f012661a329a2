"""Measure the time in which a standby resumes a stage of the `7b` preset.

    python -m benchmarks.real_size.failover [--stage middle] [--steps 28] [--set KEY=VALUE]

The nodes are those of `python -m benchmarks.real_size`, and a standby with an empty disk. The owner
is killed `--steps` steps after its snapshot, which is the mean of a run with the default settings.
The standby downloads the snapshot and all update logs from the backup. To save disk space, the
owner's files stand in for the backup's, and each is truncated once the standby has it.

Needs about 40 GB of memory and 40 GB of free disk. Prints JSON lines: each step, and the seconds
from the assignment to the end of the download, to the end of the load, and to the next commit.
"""

import contextlib
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.real_size.__main__ import STAGES, create_parser, observe_steps, start_nodes
from benchmarks.real_size.nodes import LOAD_MARKER_NAME
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.files import read_state


def measure_failover(run_directory: RunDirectory, processes: dict, stage_index: int) -> dict:
    def get_directory(name: str) -> Path:
        return run_directory.get_bundle(name).get_node_directory(name)

    processes["verifier"].kill()
    processes["verifier"].wait()
    owner = get_directory(f"verifier-{stage_index}")
    ledger_directory = get_directory("coordinator-0")
    initial = read_state(ledger_directory)
    placement, stored = initial.placements[stage_index], initial.stages[stage_index]
    backup = get_directory(placement.backup)
    standby = get_directory(f"verifier-{len(initial.stages)}")
    pending = set(map(get_blob_path, stored.blob_ids))
    size = sum((owner / path).replace(backup / path).stat().st_size for path in pending)
    for path in map(get_blob_path, initial.get_stage_blobs(stage_index)):
        if path not in pending:
            (owner / path).replace(backup / path)
    times = {}
    while "commit" not in times:
        time.sleep(0.1)
        if processes["standby"].poll() is not None:
            sys.exit("the standby exited")
        for path in [path for path in pending if (standby / path).exists()]:
            os.truncate(backup / path, 0)
            pending.remove(path)
        state = read_state(ledger_directory)
        events = {
            "assignment": state.placements[stage_index] != placement,
            "download": not pending,
            "load": (run_directory.path / LOAD_MARKER_NAME).exists(),
            "commit": state.committed_step_count > stored.version,
        }
        times = {name: time.monotonic() for name in events if events[name]} | times
    seconds = {f"{name}_seconds": round(times[name] - times["assignment"], 1) for name in events}
    return {"update_count": len(stored.updates), "stored_gb": round(size / 1e9, 1), **seconds}


def main() -> None:
    # The last stage's backup is the standby itself.
    options = create_parser(__doc__, ["middle", "first"], step_count=28).parse_args()
    options.set = [f"storage.snapshot_interval_steps={10 * options.steps + 100}", *options.set]
    with contextlib.ExitStack() as stack:
        run_directory = RunDirectory(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        processes = start_nodes(stack, run_directory.path, options, has_standby=True)
        stage_index = STAGES[options.stage][0]
        observe_steps(run_directory, processes, stage_index, options.steps)
        print(json.dumps(measure_failover(run_directory, processes, stage_index)))


if __name__ == "__main__":
    main()
