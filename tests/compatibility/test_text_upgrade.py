"""The upgrade of runs of release 0.3.0 that read text instead of token files."""

import contextlib
import json
import re
import shutil

from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.transport.peers import get_node_addresses
from tests.cluster import run_command
from tests.compatibility.create_run import RELEASES_DIRECTORY
from tests.compatibility.create_text_run import (
    ROOT_PLACEHOLDER,
    STEP_COUNT,
    TEXT_RUN_DIRECTORY,
    list_settings_files,
    write_corpus,
)
from tests.data.revisions import open_run_sampler


@contextlib.contextmanager
def open_with_own_ports(path):
    """Concurrent copies of a stored run would accept each other's credentials."""
    run = RunDirectory(path)
    stored_addresses = get_node_addresses(run.read_config().cluster).values()
    with contextlib.ExitStack() as stack:
        addresses = iter(reserve_addresses((), len(stored_addresses), stack))
        pattern = "|".join(map(re.escape, stored_addresses))
        run.run_file.write_text(
            re.sub(pattern, lambda _: next(addresses), run.run_file.read_text())
        )
        yield run


def assert_run_resumes(run, *options):
    stored_losses = json.loads(run.summary_file.read_bytes())["losses"]
    run_command("local", "--run-dir", run.path, f"--steps={STEP_COUNT + 2}", *options)
    losses = json.loads(run.summary_file.read_bytes())["losses"]
    assert (len(losses), losses[:STEP_COUNT]) == (STEP_COUNT + 2, stored_losses)
    run_command("audit", run.path)


def test_run_that_reads_text_as_bytes_keeps_its_samples_and_its_revision(tmp_path):
    """Release 0.3.0 gives a text and its token file the same fingerprint and the same samples."""
    path = shutil.copytree(RELEASES_DIRECTORY / "0.3.0", tmp_path / "run")
    for data_file in path.glob("data.*"):
        data_file.unlink()
    (path / "corpus.txt").write_text("".join(f"{n} squared is {n * n}.\n" for n in range(150)))
    for file in list_settings_files(tmp_path):
        file.write_text(file.read_text().replace("data.bin", "corpus.txt"))
    with open_with_own_ports(path) as run:
        assert_run_resumes(run)
        samples = open_run_sampler(run).get_samples([0, 1, 1000])
    assert samples.tolist() == json.loads((path / "samples.json").read_bytes())
    assert read_longest_ledger(run)[1].data.revision == 0


def test_run_whose_text_was_cut_inside_a_token_resumes_only_with_a_new_revision(tmp_path):
    root = shutil.copytree(TEXT_RUN_DIRECTORY, tmp_path / "root")
    write_corpus(root / "corpus.txt")
    for file in list_settings_files(root):
        file.write_text(file.read_text().replace(ROOT_PLACEHOLDER, str(root)))
    with open_with_own_ports(root / "run") as run:
        command = "local", "--run-dir", run.path, f"--steps={STEP_COUNT + 2}"
        assert "set data.revision = 1" in run_command(*command, expected_status=1).stderr
        assert read_longest_ledger(run)[1].committed_step_count == STEP_COUNT
        assert_run_resumes(run, "--set=data.revision=1")
    assert read_longest_ledger(run)[1].data.revision == 1
