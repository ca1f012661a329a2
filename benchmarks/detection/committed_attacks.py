"""What each attacker of a stopped `stagewise local` run got committed since its first attack.

    python benchmarks/detection/committed_attacks.py RUN

The counts come from the retained routes, so they are upper bounds: an attacker of uploads has
honest hand-offs, and an intermittent one has honest results of both kinds.
"""

import argparse
import collections
from pathlib import Path

import msgspec

from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.launcher.attackers import read_first_attack
from stagewise.launcher.summary import Summary
from stagewise.protocol.records import BlobId, StepRoutes
from stagewise.storage.files import read_blob, read_state


def read_routes(run_directory: RunDirectory, blob_id: BlobId) -> StepRoutes:
    copies = (read_blob(path, blob_id) for path in run_directory.list_node_directories("verifier"))
    return msgspec.msgpack.decode(next(filter(None, copies)), type=StepRoutes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    run_directory = RunDirectory(parser.parse_args().run_directory)
    state = read_state(run_directory.get_node_directory(FIRST_COORDINATOR_NAME))
    if len(state.routes) < state.committed_step_count:
        parser.error(f"{len(state.routes)} of {state.committed_step_count} steps have routes")
    steps = [read_routes(run_directory, blob_id) for blob_id in state.routes.values()]
    summary = msgspec.json.decode(run_directory.summary_file.read_bytes(), type=Summary)
    for worker in summary.workers:
        first_attack = read_first_attack(run_directory, state.workers[worker.id].invitation_id)
        if first_attack is None:
            continue
        counts = collections.Counter(hand_off_count=0, weight_gradient_count=0)
        for step in steps:
            if step.attempt.number >= first_attack.attempt_number:
                for route in step.hops.values():
                    worker_ids = route[worker.stage_index].workers
                    counts["hand_off_count"] += worker.id in worker_ids
                    counts["weight_gradient_count"] += worker.id == worker_ids[-1]
        print(msgspec.json.encode(msgspec.structs.asdict(worker) | dict(counts)).decode())


if __name__ == "__main__":
    main()
