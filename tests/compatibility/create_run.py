"""Creates the run directory of this release, which every later release must open.

    python -m tests.compatibility.create_run

Run it once for each release, and never replace the directory of a published one. The run's
credentials are public, so they are for these tests only.
"""

import json
import shutil
import tempfile
from importlib.metadata import version
from pathlib import Path

from stagewise.data.sampler import Sampler
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.nodes.volunteer import KEY_FILE_NAME
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.summary import create_summary
from stagewise.storage import chain
from stagewise.transport.identity import WorkerKey
from tests.cluster import create_config, run_command

RELEASES_DIRECTORY = Path(__file__).with_name("releases")
OVERRIDES = [
    "model.hidden_size=8",
    "model.intermediate_size=16",
    "model.head_count=2",
    "model.key_value_head_count=1",
    "compression.hand_off=int8",
    "compression.weight_gradient=auto",
    "compression.weights=int1",
    "storage.checkpoint_interval_steps=8",
    "storage.checkpoint_count=1",
    "training.validation_interval_steps=4",
    "monitoring.dashboard=false",
]
EXCLUDED_NAMES = (
    "logs",
    "nodes.json",
    "*.lock",
    "worker-?-?",
    ".incomplete",
    "probe",
    "*-shm",
    "*-wal",
)


class _CheckpointingCluster(LocalCluster):
    node_hook = "tests.compatibility.create_run:reduce_checkpoint_interval"


def reduce_checkpoint_interval(run_directory, spec):
    """Makes a short ledger include a saved state."""
    chain.CHECKPOINT_INTERVAL = 4


def train_run(run_directory):
    text_file, token_file = (
        run_directory.path.parent / "corpus.txt",
        run_directory.path / "data.bin",
    )
    text_file.write_text("".join(f"{n} squared is {n * n}.\n" for n in range(150)))
    run_command("prepare-data", text_file, "-o", token_file)
    overrides = [*OVERRIDES, f"data.sources={token_file}"]
    config = create_config(overrides, steps=9, stage_count=2, workers_per_stage=3)
    attacks = ["zeros,stage=0,target=activation"]
    with _CheckpointingCluster(run_directory.path, config, attacks) as cluster:
        cluster.wait_until_finished()
    write_json(run_directory.summary_file, create_summary(run_directory))
    samples = Sampler(config).get_samples([0, 1, 1000]).tolist()
    (run_directory.path / "samples.json").write_text(json.dumps(samples))
    invitation = run_command("invite", run_directory.path).stdout
    (run_directory.path / "invitation.txt").write_text(invitation)
    WorkerKey.generate().save(run_directory.path / KEY_FILE_NAME)


def copy_portable_files(run_directory, output_directory):
    """Omits logs and unreferenced blobs, and makes the path of the data relative."""
    live_blob_ids = read_longest_ledger(run_directory)[1].get_live_blobs()
    ignore = shutil.ignore_patterns(*EXCLUDED_NAMES)
    shutil.copytree(run_directory.path, output_directory, ignore=ignore)
    for path in output_directory.glob("nodes/*/blobs/*"):
        if path.name not in live_blob_ids:
            path.unlink()
    for path in (output_directory / "run.toml", *output_directory.glob("nodes/*/origin.json")):
        path.write_text(path.read_text().replace(f"{run_directory.path}/", ""))


def main():
    output_directory = RELEASES_DIRECTORY / version("stagewise")
    if output_directory.exists():
        raise SystemExit(f"{output_directory} exists. Delete it only if it is not published.")
    with tempfile.TemporaryDirectory() as directory:
        run_directory = RunDirectory(Path(directory, "run").resolve())
        train_run(run_directory)
        copy_portable_files(run_directory, output_directory)


if __name__ == "__main__":
    main()
