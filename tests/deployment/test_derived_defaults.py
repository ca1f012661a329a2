"""`init --from-run` replaces the unsafe defaults of release 0.6.0."""

import pytest

from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.settings import flatten_config
from tests.cluster import invoke_command
from tests.deployment.machines import Machines

KEYS = "scheduling.min_workers_per_stage", "verification.auditor_count"
RELEASED_SETTINGS = f"{KEYS[0]}=1", f"{KEYS[1]}=4"


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("source"), 1, *RELEASED_SETTINGS) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        yield machines.operator


def read_values(directory):
    values = flatten_config(RunDirectory(directory).read_config())
    return [values[key] for key in KEYS]


def test_derived_run_replaces_the_released_defaults_and_reports_them(source, tmp_path):
    output = invoke_command("init", tmp_path, "--from-run", source)
    assert read_values(tmp_path) == ["auto", 10]
    assert f'Changed {KEYS[0]}: 1 -> "auto". To keep it, pass --set {KEYS[0]}=1.' in output
    assert f"Changed {KEYS[1]}: 4 -> 10. To keep it, pass --set {KEYS[1]}=4." in output


def test_explicit_settings_keep_the_released_defaults(source, tmp_path):
    options = [f"--set={setting}" for setting in RELEASED_SETTINGS]
    output = invoke_command("init", tmp_path, "--from-run", source, *options)
    assert read_values(tmp_path) == [1, 4]
    assert not any(f"Changed {key}" in output for key in KEYS)
