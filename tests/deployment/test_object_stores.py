"""`backup`, `restore` and `export` with the URLs of a real S3-compatible server."""

import shutil
import signal
import subprocess
import sys
import time

import pytest

import stagewise
from stagewise.deployment.errors import EXIT_EVICTED, DeploymentError
from stagewise.deployment.transfers.object_store import ObjectDirectory, parse_location
from stagewise.deployment.transfers.staging import stage_output
from tests.cluster import invoke_command, start_cluster
from tests.deployment.machines import Machines
from tests.object_store import WRITE_ONLY_KEY, bucket_url, open_store  # noqa: F401

KILLED_COMMAND = """
import os, sys
from stagewise.cli.main import main
from stagewise.deployment.transfers.object_store import ObjectDirectory

def upload_or_die(self, source, name, upload_file=ObjectDirectory.upload_file):
    os.kill(os.getpid(), 9) if sys.argv[1] in name else upload_file(self, source, name)

ObjectDirectory.upload_file = upload_or_die
main(sys.argv[2:])
"""


@pytest.fixture
def url(request):
    return f"{request.getfixturevalue('bucket_url')}/{request.node.name}"


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("local") / "run"
    with start_cluster(directory, stage_count=2, steps=3) as cluster:
        cluster.wait_until_finished()
    return directory


def test_live_deployment_is_backed_up_and_restored_with_later_evictions(url, tmp_path):
    with Machines(tmp_path, 2, "storage.snapshot_interval_steps=2") as machines:
        machines.start_run()
        invoke_command("checkpoint", "pin", 1, machines.operator)
        machines.start_worker("evicted", invitation := machines.create_invitation())
        machines.wait_for_more_steps(4)
        invoke_command("backup", machines.operator, "-o", f"{url}/día 1/")
        stagewise.Run(machines.operator).export_model(f"{url}/model", step=1)
        invoke_command("evict", 0, machines.operator)
        invoke_command("backup", machines.operator, "-o", f"{url}/día 2")
        assert not any("credentials" in name for name in open_store().find(url))
        machines.kill_nodes()
        machines.copy_bundles()
        machines.operator = machines.operator.rename(tmp_path / "moved")

        output = invoke_command("restore", f"{url}/día 1", tmp_path / "verifier-1")
        assert "carried over: 1." in output and "Warning" not in output
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["state"] == "paused")
        invoke_command("resume", machines.operator)
        machines.start_worker("evicted", invitation)
        assert machines.processes["evicted"].wait() == EXIT_EVICTED
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(3)
        invoke_command("export", machines.operator, "--step=1", "-o", tmp_path / "model")
    uploaded = {
        key.rpartition("/")[2]: open_store().cat_file(key)
        for key in open_store().find(f"{url}/model")
    }
    assert uploaded == {path.name: path.read_bytes() for path in (tmp_path / "model").iterdir()}


def test_backup_restores_a_local_copy_and_is_never_overwritten(url, run, tmp_path):
    invoke_command("backup", run, "-o", url.replace("s3", "S3", 1))
    stored = open_store().find(url, detail=True)
    for name in ("backup", "export"):
        assert "is not empty" in invoke_command(name, run, "-o", url, expected_status=1)
    assert open_store().find(url, detail=True) == stored
    invoke_command("restore", url, tmp_path / "copy")
    assert "2 of 2 stages rebuilt" in invoke_command("audit", tmp_path / "copy")
    assert not any(run.glob(".staging-*"))


@pytest.mark.parametrize("name", ["ledger.sqlite", "backup.json"])
def test_killed_upload_is_no_backup(url, run, tmp_path, name):
    command = [sys.executable, "-c", KILLED_COMMAND, name, "backup", run, "-o", url]
    assert subprocess.run(command).returncode == -signal.SIGKILL
    assert any("/blobs/" in key for key in open_store().find(url))
    assert "was interrupted" in invoke_command("restore", url, tmp_path / "copy", expected_status=1)
    assert "incomplete upload" in invoke_command("backup", run, "-o", url, expected_status=1)
    assert not (tmp_path / "copy").exists()
    shutil.rmtree(next(run.glob(".staging-*")))


@pytest.mark.parametrize("name", ["backup", "export"])
@pytest.mark.parametrize("fault", ["refused", "dropped"])
def test_failed_upload_leaves_no_object_and_can_be_repeated(url, run, monkeypatch, name, fault):
    def upload_with_fault(self, source, file_name, upload_file=ObjectDirectory.upload_file):
        if file_name not in ("ledger.sqlite", "stagewise.json"):
            upload_file(self, source, file_name)
        elif fault == "refused":
            raise DeploymentError("the quota is exceeded")

    with monkeypatch.context() as patch:
        patch.setattr(ObjectDirectory, "upload_file", upload_with_fault)
        output = invoke_command(name, run, "-o", url, expected_status=1)
    assert ("quota" if fault == "refused" else "lacks the") in output
    assert parse_location(url).list_files() == {}
    invoke_command(name, run, "-o", url)


def test_two_commands_never_share_a_directory(url, tmp_path, monkeypatch):
    def lock_after_rival(self, name, create_empty_file=ObjectDirectory.create_empty_file):
        monkeypatch.undo()
        with stage_output(parse_location(url), "last", tmp_path) as staging:
            (staging.path / "last").write_text("rival")
        create_empty_file(self, name)

    monkeypatch.setattr(ObjectDirectory, "create_empty_file", lock_after_rival)
    with pytest.raises(DeploymentError, match="not empty"):
        stage_output(parse_location(url), "last", tmp_path).__enter__()
    assert parse_location(url).list_files() == {"last": 5}


@pytest.mark.parametrize("pattern", ["/blobs/", "ledger.sqlite", "backup.json"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_damaged_backup_restores_no_ledger(url, run, tmp_path, pattern, is_deleted):
    url = url.replace("/blobs/", "blobs")
    invoke_command("backup", run, "-o", url)
    store = open_store()
    key = next(key for key in store.find(url) if pattern in key[len(url) - 5 :])
    store.rm_file(key) if is_deleted else store.pipe_file(key, store.cat_file(key)[:100])
    assert url in invoke_command("restore", url, tmp_path, expected_status=1)
    assert not any(tmp_path.rglob("ledger.sqlite"))


def test_backup_needs_no_read_permission(url, run, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("AWS_ACCESS_KEY_ID", WRITE_ONLY_KEY)
        invoke_command("backup", run, "-o", f"{url}/monday")
        output = invoke_command("backup", run, "-o", f"{url}/monday", expected_status=1)
    assert "is not empty" in output
    invoke_command("restore", f"{url}/monday", tmp_path / "copy")


def test_only_a_later_archived_backup_stops_a_restore(url, run, tmp_path, monkeypatch):
    def download_unless_archived(self, name, path, download_file=ObjectDirectory.download_file):
        if self.name == archived_name:
            raise DeploymentError("InvalidObjectState")
        read_names.add(self.name)
        return download_file(self, name, path)

    for name in ("january", "monday", "tuesday"):
        invoke_command("backup", run, "-o", f"{url}/{name}")
        time.sleep(1)  # The store's times are in whole seconds.
    monkeypatch.setattr(ObjectDirectory, "download_file", download_unless_archived)
    archived_name, read_names = "january", set()
    assert "Warning" not in invoke_command("restore", f"{url}/monday", tmp_path / "first")
    assert read_names == {"monday", "tuesday"}
    archived_name = "tuesday"
    output = invoke_command("restore", f"{url}/monday", tmp_path / "second", expected_status=1)
    assert "tuesday may have further evictions" in output


def test_mistakes_get_a_cause(url, run, tmp_path, monkeypatch):
    for output, status, expected in (
        ("s3://absent/a", 1, "bucket does not exist"),
        ("s3://", 2, "s3://BUCKET/PATH"),
        ("s3://runs/a/../b", 2, "s3://BUCKET/PATH"),
        ("s3://key:password@runs/a", 2, "has a password"),
    ):
        assert expected in invoke_command("backup", run, "-o", output, expected_status=status)
    assert "has no objects" in invoke_command("restore", url, tmp_path, expected_status=1)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "signature" in invoke_command("backup", run, "-o", url, expected_status=1)
