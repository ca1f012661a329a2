"""The commands accept any data revision of an upgraded run, and report no unclean held-out loss."""

import contextlib
import json
import shutil
import subprocess
from unittest import mock

import numpy as np
import pytest
import tomlkit
from msgspec.structs import replace

from stagewise.cli.local import _follow_progress
from stagewise.deployment.access.provisioning import provision_bundles
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.ledger.stored_status import read_longest_ledger, read_stored_status
from stagewise.deployment.run_data import open_sampler
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.cluster import LocalCluster
from tests.cluster import STAGEWISE_COMMAND, invoke_command, run_command
from tests.data.revisions import open_run_sampler, read_held_out_part
from tests.deployment.machines import wait_until
from tests.deployment.released_runs import copy_released_run

NO_LOSS = "there is no held-out loss"


@pytest.fixture
def run(request, tmp_path):
    with copy_released_run(getattr(request, "param", "0.4.0"), tmp_path / "run") as run:
        yield run


@pytest.fixture
def rebuilt(run, tmp_path):
    """An operator's directory of `run` without bundles, while its verifiers run."""
    ignore = shutil.ignore_patterns("nodes", "launcher")
    rebuilt = RunDirectory(shutil.copytree(run.path, tmp_path / "rebuilt", ignore=ignore))

    def count_running_verifiers():
        with open_ledger(rebuilt) as ledger:
            return len(ledger.running_names)

    with contextlib.ExitStack() as stack:
        for index in range(2):
            arguments = [*STAGEWISE_COMMAND, "verifier", run.path, f"--index={index}"]
            stack.callback(stack.enter_context(subprocess.Popen(arguments)).kill)
        wait_until(lambda: count_running_verifiers() == 2)
        yield rebuilt


def rotate_tokens(run, output_file):
    tokens = np.fromfile(run.path / "data.bin", np.uint8)
    for path in run.path.glob("data.*"):
        path.unlink()
    np.roll(tokens, len(tokens) // 2).astype("<u2").tofile(output_file)
    return output_file


def edit_data(run, **values):
    settings = tomlkit.parse(run.run_file.read_text())
    settings["data"].update(values)
    run.run_file.write_text(tomlkit.dumps(settings))


def list_held_out_samples(sampler):
    return sorted(read_held_out_part(sampler).tolist())


def open_bundle_sampler(path):
    bundle = RunDirectory(path).get_bundle("coordinator-0")
    return open_sampler(bundle, bundle.read_config())


@pytest.mark.parametrize("run", ["0.3.0", "0.4.0", "0.5.0"], indirect=True)
def test_stored_run_has_its_earlier_held_out_loss(run):
    expected = json.loads(run.summary_file.read_bytes())["validation_loss"]
    result = json.loads(invoke_command("evaluate", run.path, "--json"))
    assert result["validation_loss"] == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize("run", ["0.4.0", "0.5.0"], indirect=True)
def test_run_from_a_released_run_holds_out_no_more(run, tmp_path):
    options = "--from-run", run.path, "--set=data.validation_fraction=0.7"
    assert NO_LOSS not in invoke_command("init", tmp_path / "new", *options)
    expected = list_held_out_samples(open_run_sampler(run))
    assert list_held_out_samples(open_bundle_sampler(tmp_path / "new")) == expected


@pytest.mark.parametrize("name", ["run/data.bin", "moved.bin"])
def test_moved_and_changed_data_of_a_released_run_is_not_held_out(run, tmp_path, name):
    options = "--from-run", run.path, f"--set=data.sources={rotate_tokens(run, tmp_path / name)}"
    assert NO_LOSS in invoke_command("init", tmp_path / "new", *options)
    assert NO_LOSS in invoke_command("init", tmp_path / "new")
    assert not open_bundle_sampler(tmp_path / "new").has_held_out_samples


def test_rewritten_data_trains_without_a_held_out_loss(run):
    rotate_tokens(run, run.path / "data.bin")
    overrides = "data.revision=1", "training.validation_interval_steps=1", "training.step_count=11"
    expected = read_longest_ledger(run)[1].validations
    config = load_config(overrides=overrides, base=run.read_config())
    with LocalCluster(run.path, config) as cluster:
        assert any(NO_LOSS in warning for warning in cluster.wait_until_finished().warnings)
    assert NO_LOSS in run_command("local", "--run-dir", run.path, "--steps=12").stderr
    assert read_longest_ledger(run)[1].validations == expected
    assert json.loads(run.summary_file.read_bytes())["validation_loss"] is None
    assert NO_LOSS in invoke_command("evaluate", run.path, expected_status=1)


def test_init_warns_of_a_first_revision_that_precedes_the_first_start(run):
    provision_bundles(run, run.read_config())
    shutil.copytree(run.path / "nodes", run.get_bundle("coordinator-0").path / "nodes")
    options = "--set=data.revision=1", "--set=data.validation_fraction=0.5"
    assert NO_LOSS in invoke_command("init", run.path, *options)


def test_edited_revision_without_bundles_or_verifiers_cannot_hold_out_more(run, tmp_path):
    nodes = shutil.move(run.path / "nodes", tmp_path)
    shutil.rmtree(run.launcher_directory)
    edit_data(run, revision=1, validation_fraction=0.5)
    invoke_command("init", run.path)
    shutil.move(nodes, (bundle := run.get_bundle("coordinator-0")).path)
    assert not open_run_sampler(bundle).has_held_out_samples


def test_rebuilt_directory_accepts_the_data_of_the_ledger_with_set(rebuilt):
    edit_data(rebuilt, revision=1)
    command = "init", rebuilt.path, "--set=data.revision=0"
    invoke_command(*command, "--set=data.validation_fraction=0.5", expected_status=1)
    invoke_command(*command)
    assert rebuilt.read_config().data.revision == 0


def test_pending_first_revision_of_deleted_data_needs_no_bundles(rebuilt, tmp_path):
    source = f"--set=data.sources={rotate_tokens(rebuilt, tmp_path / 'new.bin')}"
    invoke_command("init", rebuilt.path, "--set=data.revision=1", source)
    shutil.rmtree(rebuilt.bundles_directory)
    invoke_command("init", rebuilt.path)


def test_local_does_not_finish_before_the_election(run):
    finished = replace(read_stored_status(run), target_step_count=1, leader=None)
    cluster = mock.Mock(config=run.read_config(), run_directory=run)
    cluster.take_exits.return_value = []
    cluster.list_nodes.return_value = finished.workers
    cluster.get_status.side_effect = [replace(finished, is_current=key) for key in (False, True)]
    assert _follow_progress(cluster) and cluster.get_status.call_count == 2


def test_pending_first_revision_in_a_backup_continues_locally(rebuilt, tmp_path):
    invoke_command("init", rebuilt.path, "--set=data.revision=1")
    invoke_command("backup", rebuilt.path, "-o", tmp_path / "backup", "--allow-outdated")
    invoke_command("restore", tmp_path / "backup", tmp_path / "restored")
    result = run_command("local", "--run-dir", tmp_path / "restored", "--steps=1")
    assert "validation loss" in result.stdout
