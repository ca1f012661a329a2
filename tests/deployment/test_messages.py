"""Messages of the commands that must not mislead the operator."""

import json
import re
from pathlib import Path

from stagewise.data.content_hash import _get_cache_path
from tests.cluster import invoke_command
from tests.deployment.machines import Machines


def test_messages_about_step_0_a_backup_and_a_new_verifier(tmp_path):
    with Machines(tmp_path, 2) as machines:
        operator = machines.operator
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        assert re.search(r"retained steps +0\b", invoke_command("status", operator))
        invoke_command("backup", operator, "-o", tmp_path / "backup")
        assert "is a backup" in invoke_command("audit", tmp_path / "backup", expected_status=1)
        assert "Outside [cluster], the run already has" in invoke_command("configure", operator)


def test_file_of_conversations_names_the_chat_format(tmp_path):
    (path := tmp_path / "chats.jsonl").write_text(json.dumps({"messages": []}))
    output = invoke_command("prepare-data", path, "-o", tmp_path / "a.bin", expected_status=1)
    assert "prepare-data --format chat" in output


def test_unit_of_a_coordinator_caches_the_hashes_of_its_corpus(monkeypatch):
    unit = Path(__file__).parents[2].joinpath("deploy/stagewise-coordinator@.service").read_text()
    monkeypatch.delenv("XDG_CACHE_HOME", raising=False)
    for name, value in re.findall(r"^Environment=(\w+)=(.*)", unit, re.MULTILINE):
        monkeypatch.setenv(name, value)
    (name,) = re.findall(r"^CacheDirectory=(.*)", unit, re.MULTILINE)
    assert _get_cache_path("key").is_relative_to(Path("/var/cache", name))
