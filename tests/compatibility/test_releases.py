"""The stored run of every release opens with this code. `create_run.py` adds a release."""

import contextlib
import json
import re
import shutil
from importlib.metadata import version

import pytest
from msgspec.structs import replace

from stagewise.codecs.replica import hash_weights
from stagewise.deployment.configuration.run_file import load_config, read_settings
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.nodes.volunteer import KEY_FILE_NAME, read_invitation
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.resources import reserve_addresses
from stagewise.model.huggingface import load_checkpoint_weights
from stagewise.model.layout import create_layout
from stagewise.protocol.settings import STORED_RUN_DEFAULTS, describe_changes, flatten_sections
from stagewise.training.schedule import compute_learning_rate
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import open_ticket
from stagewise.transport.peers import get_node_addresses
from tests.cluster import invoke_command, run_command
from tests.compatibility.create_run import RELEASES_DIRECTORY
from tests.data.revisions import open_run_sampler
from tests.deployment.update_logs import read_learning_rates

RELEASES = sorted(directory.name for directory in RELEASES_DIRECTORY.iterdir())


@pytest.fixture(params=RELEASES)
def run_directory(request, tmp_path):
    """A copy with ports of its own. Concurrent copies would accept each other's credentials."""
    copy = RunDirectory(shutil.copytree(RELEASES_DIRECTORY / request.param, tmp_path / "run"))
    stored_addresses = get_node_addresses(copy.read_config().cluster).values()
    with contextlib.ExitStack() as stack:
        addresses = iter(reserve_addresses((), len(stored_addresses), stack))
        pattern = "|".join(map(re.escape, stored_addresses))
        run_file = copy.path / "run.toml"
        run_file.write_text(re.sub(pattern, lambda _: next(addresses), run_file.read_text()))
        yield copy


def read_json(path):
    return json.loads(path.read_bytes())


def get_checkpoint_step(run_directory):
    (step,) = read_longest_ledger(run_directory)[1].checkpoints
    return step


def test_this_release_has_a_stored_run():
    assert "0.3.0" in RELEASES
    assert version("stagewise") in RELEASES


def test_stored_run_is_audited_resumed_and_audited_again(run_directory):
    stored = read_json(run_directory.summary_file)
    step_count = stored["committed_step_count"]
    assert any(worker["evicted_step"] is not None for worker in stored["workers"])
    run_command("audit", run_directory.path)
    settings = STORED_RUN_DEFAULTS | flatten_sections(read_settings(run_directory.run_file))
    optimizer = run_directory.read_config().optimizer
    stored_stages = read_longest_ledger(run_directory)[1].stages
    run_command("local", "--run-dir", run_directory.path, "--steps", step_count + 2)
    state = read_longest_ledger(run_directory)[1]
    assert describe_changes(settings, state.settings) == [
        f"training.step_count: {step_count} -> {step_count + 2}"
    ]
    # The audit replays the new updates on the stored weights and optimizer moments.
    for old, new in zip(stored_stages, state.stages, strict=True):
        assert (new.snapshot, new.updates[:-2]) == (old.snapshot, old.updates)
    for rates in read_learning_rates(run_directory):
        assert rates == pytest.approx(
            {step: compute_learning_rate(optimizer, step) for step in rates}
        )
    resumed = read_json(run_directory.summary_file)
    assert resumed["committed_step_count"] == step_count + 2
    assert resumed["losses"][:step_count] == stored["losses"]
    assert resumed["workers"] == stored["workers"]
    assert resumed["validation_loss"] is not None
    run_command("audit", run_directory.path)


def test_stored_run_rolls_back_to_its_checkpoint(run_directory):
    stored = read_json(run_directory.summary_file)
    step = get_checkpoint_step(run_directory)
    invoke_command("rollback", run_directory.path, f"--step={step}", "--yes")
    run_command("local", "--run-dir", run_directory.path)
    repeated = read_json(run_directory.summary_file)
    assert repeated["losses"] == pytest.approx(stored["losses"], rel=1e-3)
    assert repeated["workers"] == stored["workers"]


def test_stored_run_takes_another_verifier_after_its_first_start(run_directory, request):
    arguments = ("local", "--run-dir", run_directory.path)
    addition = "--set=local.verifier_count=3"
    if request.node.callspec.params["run_directory"] == "0.3.0":  # Its epochs name no verifiers.
        assert "Start it once" in run_command(*arguments, addition, expected_status=1).stderr
        run_command(*arguments, "--steps=4")
    config = load_config(
        overrides=["local.verifier_count=3", "training.step_count=100000"],
        base=run_directory.read_config(),
    )
    with LocalCluster(run_directory.path, config) as cluster:
        status = cluster.wait_until(lambda status: status.state == "training")
        cluster.wait_for_steps(status.committed_step_count + 1)
        cluster.stop_node("verifier-1")
        status = cluster.wait_until(lambda status: status.stages[1].owner == "verifier-2")
        cluster.wait_for_steps(status.committed_step_count + 1)


def test_stored_run_exports_its_committed_weights(run_directory, tmp_path):
    run_command("export", run_directory.path, "-o", tmp_path / "last")
    model = replace(run_directory.read_config().model, checkpoint=str(tmp_path / "last"))
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    hashes = [hash_weights(load_checkpoint_weights(layout)) for layout in layouts]
    assert hashes == read_json(run_directory.summary_file)["stage_hashes"]
    step = get_checkpoint_step(run_directory)
    run_command("export", run_directory.path, f"--step={step}", "-o", tmp_path / "earlier")
    assert read_json(tmp_path / "earlier" / "stagewise.json")["step"] == step


def test_sample_ids_select_the_same_tokens(run_directory):
    samples = open_run_sampler(run_directory).get_samples([0, 1, 1000])
    assert samples.tolist() == read_json(run_directory.path / "samples.json")


def test_invitation_and_worker_key_are_still_valid(run_directory):
    authority = run_directory.load_authority()
    invitation = read_invitation(str(run_directory.path / "invitation.txt"))
    assert invitation.authority_certificate == authority.certificate
    assert open_ticket(authority.ticket_keys, invitation.ticket) is not None
    WorkerKey.load(run_directory.path / KEY_FILE_NAME)


@pytest.mark.parametrize(
    ("file_name", "version_text"),
    [("run.toml", "format_version = "), ("nodes/verifier-0/origin.json", '"format_version": ')],
)
def test_later_format_version_is_refused_and_left_unchanged(run_directory, file_name, version_text):
    path = run_directory.path / file_name
    content = path.read_text().replace(f"{version_text}1", f"{version_text}99")
    path.write_text(content)
    result = run_command("verifier", run_directory.path, "--index=0", expected_status=1)
    assert "this release reads" in result.stderr and path.read_text() == content
