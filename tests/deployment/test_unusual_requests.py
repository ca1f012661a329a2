"""Unusual arguments of the operator's commands, and the status after a rotation."""

import datetime

import pytest

import stagewise
from tests.cluster import invoke_command
from tests.deployment.machines import Machines


@pytest.mark.parametrize("setting", ["sequence_length=70000", "intermediate_size=40000"])
def test_oversized_model_is_refused_without_a_traceback(tmp_path, setting):
    options = "--preset=tiny", f"--set=model.{setting}"
    assert "at most 65536" in invoke_command("init", tmp_path / "run", *options, expected_status=1)


def test_client_accepts_or_refuses_a_date_as_expiry(tmp_path):
    invoke_command("init", tmp_path, "--preset=tiny")
    with pytest.raises(stagewise.RunError, match="expir"):
        stagewise.Run(tmp_path).create_invitations(expires=datetime.date(2000, 1, 1))


def test_client_accepts_or_refuses_a_path_as_tokenizer(tmp_path):
    invoke_command("init", directory := tmp_path / "run", "--preset=tiny")
    with pytest.raises(stagewise.RunError, match="missing is not a directory"):
        stagewise.Run(directory).export_model(tmp_path / "model", tokenizer=tmp_path / "missing")


@pytest.mark.parametrize(
    "send_request",
    [
        lambda run: run.create_invitations(label="\ud800"),
        lambda run: run.list_invitations(label=5),
        lambda run: run.revoke_invitations(["id"]),
        lambda run: run.revoke_invitations(label=5),
        lambda run: run.evict_worker(0, "\ud800"),
        lambda run: run.evict_worker(True),
        lambda run: run.export_model(None),
        lambda run: run.export_model("model", step="0"),
        lambda run: stagewise.Run("a\0"),
    ],
)
def test_client_names_an_argument_of_the_wrong_type(tmp_path, send_request):
    invoke_command("init", tmp_path, "--preset=tiny")
    with pytest.raises(stagewise.RunError, match=r", and must be (a|the integer)"):
        send_request(stagewise.Run(tmp_path))


def test_live_run_is_not_reported_as_stopped_after_a_rotation(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        invoke_command("rotate-credentials", machines.operator)
        assert stagewise.Run(machines.operator).get_status().state not in ("stopped", "stalled")
