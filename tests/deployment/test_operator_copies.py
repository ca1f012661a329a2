"""Copied directories and receipts do not stand in for the current ones."""

import shutil
import time

from stagewise.deployment.run_directory import RunDirectory
from tests.cluster import invoke_command, run_command
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_invitations import read_refusal
from tests.deployment.test_restored_history import restore_deployment


def test_local_refuses_the_directories_of_a_deployment(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        machines.kill_nodes()
        shutil.copytree(tmp_path / "verifier-0/nodes", machines.operator / "nodes")
    for directory in (machines.operator, tmp_path / "coordinator-0"):
        content = (directory / "run.toml").read_bytes()
        options = "--run-dir", directory, "--steps=1", "--workers-per-stage=1"
        assert "would fork" in str(run_command("local", *options, expected_status=1))
        assert (directory / "run.toml").read_bytes() == content


def test_derived_run_refuses_the_data_of_an_earlier_revision(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        copy = shutil.copytree(machines.operator, tmp_path / "copy")
        (corpus := tmp_path / "corpus.txt").write_text(" ".join(map(str, range(50_000))))
        sources = f"--set=data.sources={corpus}"
        invoke_command("init", machines.operator, sources, "--set=data.revision=1")
        machines.kill_nodes("coordinator-0")
        bundle = machines.operator / "bundles/coordinator-0"
        shutil.copytree(bundle, tmp_path / "coordinator-0", dirs_exist_ok=True)
        machines.start_nodes("coordinator-0")
        machines.wait_for_more_steps(2)
        machines.pause_run()
        command = "init", tmp_path / "next", "--from-run", copy, "--keep-workers"
        assert "data of revision 1" in invoke_command(*command, expected_status=1)
        assert machines.get_status()["state"] == "paused"
        invoke_command(*command, sources)
    assert RunDirectory(tmp_path / "next").read_config().data.sources[0].path == str(corpus)


def test_receipt_extends_an_expired_invitation_only_for_its_owner(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.start_worker("first", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.kill_nodes("first")
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        machines.start_worker("owner", machines.create_invitation())
        wait_until((tmp_path / "owner/receipt").exists)
        machines.kill_nodes("owner")
        invitation = invoke_command("invite", machines.operator, "--expires=1s").strip()
        time.sleep(2)
        machines.kill_nodes()
        restore_deployment(machines, tmp_path / "backup")
        machines.wait_for_status(lambda status: status["state"] == "paused")
        invoke_command("resume", machines.operator)

        shutil.copytree(tmp_path / "owner", tmp_path / "other")
        (tmp_path / "other/worker.key").unlink()
        assert "expired on" in read_refusal(machines, "other", invitation)
        machines.start_worker("owner", invitation)
        machines.wait_for_more_steps(2)
