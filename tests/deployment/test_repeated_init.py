"""A repeated `init` undoes no edit of the run file."""

import sys

import pytest
import tomlkit

from stagewise.deployment.access import provisioning
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.settings import flatten_config
from tests.cluster import invoke_command


@pytest.mark.parametrize(
    ("argument", "key", "value"),
    [
        ("--set=storage.checkpoint_count=2", "storage.checkpoint_count", 20),
        ("--set=cluster.failover_seconds=3", "cluster.failover_seconds", 9),
        ("--set=data.validation_fraction=0.1", "data.validation_fraction", 0.05),
        ("--coordinator=127.0.0.1:1", "cluster.coordinators", ["127.0.0.2:1"]),
    ],
)
def test_edit_survives_the_first_command(tmp_path, argument, key, value):
    directory, command = RunDirectory(tmp_path), ("init", tmp_path, "--preset=tiny", argument)
    invoke_command(*command)
    settings = tomlkit.parse(directory.run_file.read_text())
    section, name = key.split(".")
    settings[section][name] = value
    directory.run_file.write_text(tomlkit.dumps(settings))
    invoke_command("init", tmp_path)
    assert f"Kept from a later change: {key}" in invoke_command(*command)
    assert flatten_config(directory.get_bundle("verifier-0").read_config())[key] == value


def test_added_verifier_follows_the_edited_addresses(tmp_path):
    directory = RunDirectory(tmp_path)
    invoke_command(*(command := ("init", tmp_path, "--preset=tiny", "--verifier=a:1,b:1")))
    directory.run_file.write_text(directory.run_file.read_text().replace('"a:1"', '"d:1"'))
    for _ in range(2):
        invoke_command(*command, "--add-verifier=c:1")
        assert directory.read_config().cluster.verifiers == ("d:1", "b:1", "c:1")


def test_run_file_replaces_the_default_addresses(tmp_path):
    (path := tmp_path / "own.toml").write_text('cluster.coordinators = ["a:1"]')
    invoke_command("init", tmp_path / "run", "--preset=tiny")
    invoke_command("init", tmp_path / "run", "--run-file", path)
    assert RunDirectory(tmp_path / "run").read_config().cluster.coordinators == ("a:1",)


def test_edit_survives_the_first_command_after_an_upgrade(tmp_path):
    directory = RunDirectory(tmp_path)
    invoke_command(*(command := ("init", tmp_path, "--preset=tiny", "--coordinator=127.0.0.1:1")))
    directory.mark_started()
    (tmp_path / "arguments.json").unlink()
    directory.run_file.write_text(directory.run_file.read_text().replace('.1:1"', '.2:1"'))
    invoke_command(*command)
    assert directory.read_config().cluster.coordinators == ("127.0.0.2:1",)


def test_added_verifier_survives_the_first_run_file(tmp_path):
    (path := tmp_path / "own.toml").write_text('cluster.verifiers = ["a:1", "b:1"]')
    invoke_command(*(command := ("init", tmp_path / "run", "--run-file", path)))
    invoke_command("init", tmp_path / "run", "--add-verifier=c:1")
    invoke_command(*command)
    assert RunDirectory(tmp_path / "run").read_config().cluster.verifiers == ("a:1", "b:1", "c:1")


def test_verifier_that_an_edit_added_survives_the_first_command(tmp_path):
    invoke_command(*(command := ("init", tmp_path, "--verifier=a:1,b:1")))
    directory = RunDirectory(tmp_path)
    directory.run_file.write_text(directory.run_file.read_text().replace('"b:1"', '"b:1", "c:1"'))
    invoke_command(*command)
    assert directory.read_config().cluster.verifiers == ("a:1", "b:1", "c:1")


def test_repeated_addition_keeps_the_edited_address_of_its_verifier(tmp_path):
    invoke_command(*(command := ("init", tmp_path, "--verifier=a:1,b:1", "--add-verifier=c:1")))
    directory = RunDirectory(tmp_path)
    directory.run_file.write_text(directory.run_file.read_text().replace('"c:1"', '"d:1"'))
    invoke_command(*command)
    assert directory.read_config().cluster.verifiers == ("a:1", "b:1", "d:1")


def test_addition_and_removal_of_a_verifier_are_repeatable(tmp_path, monkeypatch):
    invoke_command("init", tmp_path, "--preset=tiny", "--verifier=a:1,b:1")
    (directory := RunDirectory(tmp_path)).mark_started()
    for option in ("--add-verifier=c", "--remove-verifier=a"):
        with monkeypatch.context() as patch:
            patch.setattr(provisioning, "write_bundle_credentials", lambda *_: sys.exit(9))
            invoke_command("init", tmp_path, option, expected_status=9)
        invoke_command("init", tmp_path, option)
    expected = "removed", "b:1", "c:7410"
    assert directory.get_bundle("verifier-2").read_config().cluster.verifiers == expected
