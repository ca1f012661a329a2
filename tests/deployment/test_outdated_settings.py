"""The ledger decides the settings: no outdated, refused or derived value replaces them."""

import random
import shutil

import pytest

from stagewise.deployment.access.provisioning import provision_run
from stagewise.deployment.configuration.arguments import resolve_arguments
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.cluster import read_existing_config
from stagewise.protocol.records import Epoch, Genesis, Settings
from stagewise.protocol.settings import REVISION_KEY, get_shared_settings
from stagewise.storage.settings import is_based_on
from tests.cluster import create_overrides, invoke_command, run_command, start_cluster
from tests.deployment.machines import Machines
from tests.storage.records import write_ledger

RATE_KEY = "optimizer.learning_rate"


def edit_run_file(directory, old, new):
    text = (directory / "run.toml").read_text()
    assert old in text
    (directory / "run.toml").write_text(text.replace(old, new))


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        yield machines


@pytest.mark.parametrize("init_count", [1, 2])
def test_init_of_an_outdated_directory_undoes_no_configure(machines, init_count):
    colleague = shutil.copytree(machines.operator, machines.root / "colleague")
    invoke_command("configure", colleague, f"--set={RATE_KEY}=0.001")
    arguments = "init", machines.operator, "--set"
    assert "is older than" in invoke_command(*arguments, "training.step_count=9", expected_status=1)
    machines.kill_nodes("coordinator-0")
    for index in range(init_count):
        invoke_command(*arguments, f"training.step_count={10 + index}")
    shutil.copy(
        machines.operator / "bundles/coordinator-0/run.toml", machines.root / "coordinator-0"
    )
    machines.start_nodes("coordinator-0")
    status = machines.wait_for_status(lambda status: "do not apply" in str(status["warnings"]))
    assert status["settings"][RATE_KEY] == 0.001
    assert "is older than" in invoke_command("configure", machines.operator, expected_status=1)


def test_repeated_init_after_an_upgrade_undoes_no_configure(machines):
    argument = f"--set={RATE_KEY}={machines.get_status()['settings'][RATE_KEY]}"
    invoke_command("configure", machines.operator, f"--set={RATE_KEY}=0.001")
    (machines.operator / "arguments.json").unlink()
    assert "Kept from a later change" in invoke_command("init", machines.operator, argument)
    (machines.operator / "arguments.json").unlink()
    machines.kill_nodes()
    invoke_command("init", machines.operator)
    assert RATE_KEY in invoke_command("init", machines.operator, argument, expected_status=1)


def test_configure_reuses_no_revision_that_a_restore_has_discarded(machines):
    edit_run_file(machines.operator, "settings_revision = 0", "settings_revision = 1")
    assert "Revision 2" in invoke_command("configure", machines.operator, f"--set={RATE_KEY}=0.001")


def test_refused_configure_changes_no_bundle(machines):
    bundle_file = machines.operator / "bundles/coordinator-0/run.toml"
    expected = bundle_file.read_text()
    for old, new in [
        ('weights = "int0.5"', 'weights = "int2"'),
        ("\nrevision = 0", "\nrevision = 1"),
    ]:
        edit_run_file(machines.operator, old, new)
        invoke_command("configure", machines.operator, expected_status=1)
        assert bundle_file.read_text() == expected
        edit_run_file(machines.operator, new, old)


def test_repeated_local_keeps_a_configure_and_restores_the_quorum(tmp_path):
    sizes = {"stage_count": 1, "steps": 1, "workers_per_stage": 1}
    with start_cluster(tmp_path, overrides=[f"{RATE_KEY}=0.02"], **sizes) as cluster:
        assert cluster.wait_until_finished().settings["verification.min_live_workers"] == 1
        invoke_command("configure", tmp_path, f"--set={RATE_KEY}=0.001")
    overrides = [
        *create_overrides(**sizes | {"steps": 2, "workers_per_stage": 2}),
        f"{RATE_KEY}=0.02",
    ]
    run_command("local", "--run-dir", tmp_path, *(f"--set={item}" for item in overrides))
    config = cluster.run_directory.read_config()
    assert (config.optimizer.learning_rate, config.verification.min_live_workers) == (0.001, "auto")


def test_second_init_of_a_short_run_file_keeps_the_defaults(tmp_path):
    for step_count in (500, 600):
        (tmp_path / "run.toml").write_text(f"training.step_count = {step_count}\n")
        invoke_command("init", tmp_path)
        config = RunDirectory(tmp_path).get_bundle("coordinator-0").read_config()
        assert (config.optimizer.name, config.training.step_count) == ("muon", step_count)


def test_renamed_key_can_be_set(tmp_path):
    invoke_command("init", tmp_path)
    edit_run_file(tmp_path, "alternate_kernel_fraction", "bfloat16_worker_fraction")
    invoke_command("init", tmp_path, "--set=local.alternate_kernel_fraction=0.5")
    assert RunDirectory(tmp_path).read_config().local.alternate_kernel_fraction == 0.5


def test_from_run_uses_the_weights_and_keeps_the_operators_files(tmp_path):
    first, second, weights = (
        tmp_path / name for name in ("first", "second", "second/initial-weights")
    )
    with start_cluster(first, stage_count=1, steps=1) as cluster:
        cluster.wait_until_finished()
    invoke_command("export", first, "-o", weights)
    invoke_command("init", second, "--from-run", first, "--from-step=7", expected_status=1)
    other = weights.rename(tmp_path / "other")
    (second / "run.toml").write_text(f"{RATE_KEY} = 0.0001\n")
    (tmp_path / "own.toml").write_text(f'model.checkpoint = "{other}"\n')
    invoke_command("init", second, "--from-run", first, "--run-file", tmp_path / "own.toml")
    config = RunDirectory(second).read_config()
    assert (config.model.checkpoint, config.optimizer.learning_rate) == (str(weights), 0.0001)
    shutil.copy(second / "bundles/coordinator-0/run.toml", second)
    edit_run_file(second, "rotary_base = 10000.0", "rotary_base = 500000.0")
    assert "500000" in invoke_command("init", second, expected_status=1)


def test_neither_repeated_arguments_nor_an_old_short_file_undo_a_configure(machines):
    (own_file := machines.root / "own.toml").write_text("training.microbatch_count = 16\n")
    invoke_command("configure", machines.operator, "--set=training.microbatch_count=8")
    invoke_command("init", machines.operator, "--run-file", own_file)
    assert RunDirectory(machines.operator).read_config().training.microbatch_count == 8
    edit_run_file(machines.operator, "settings_revision = 1", "")
    edit_run_file(machines.operator, "microbatch_count = 8", "microbatch_count = 16")
    assert "is older than" in invoke_command("configure", machines.operator, expected_status=1)


def test_derived_quorum_does_not_reach_a_deployment(tmp_path):
    with start_cluster(tmp_path / "trial", stage_count=1, steps=1, workers_per_stage=1) as cluster:
        cluster.wait_until_finished()
    invoke_command("init", tmp_path / "run", "--run-file", cluster.run_directory.run_file)
    assert RunDirectory(tmp_path / "run").read_config().verification.min_live_workers == "auto"


def write_local_run(path, revisions, file_revision):
    """`revisions` has the overrides of each `Settings` record."""
    configs = [
        load_config(preset="tiny", overrides=[*overrides, f"{REVISION_KEY}={revision}"])
        for revision, overrides in enumerate(revisions)
    ]
    provision_run(directory := RunDirectory(path), configs[file_revision])
    directory.launcher_directory.mkdir()
    records = [Genesis("run", configs[0].model), Epoch(1, "coordinator-0")]
    records += [Settings(get_shared_settings(config)) for config in configs]
    write_ledger(directory.get_node_directory("coordinator-0"), records)
    return directory


@pytest.mark.parametrize(
    ("launches", "expected"),
    [
        ([(1, 1), (4, 1)], "auto"),
        ([(9, "auto"), (3, 2), (9, 2)], "auto"),
        ([(4, "auto"), (4, 1)], 1),
    ],
)
def test_quorum_that_an_earlier_release_lowered_is_restored(tmp_path, launches, expected):
    keys = "scheduling.min_workers_per_stage", "local.workers_per_stage"
    revisions = [
        [*(f"{key}={count}" for key in keys), f"verification.min_live_workers={quorum}"]
        for count, quorum in launches
    ]
    config = read_existing_config(write_local_run(tmp_path, revisions, -1))
    assert config.verification.min_live_workers == expected


def test_local_refuses_the_edits_of_an_outdated_run_file(tmp_path):
    directory = write_local_run(tmp_path, [[f"{RATE_KEY}=0.02"], [f"{RATE_KEY}=0.001"]], 0)
    assert read_existing_config(directory).optimizer.learning_rate == 0.001
    edit_run_file(tmp_path, "learning_rate = 0.02", "learning_rate = 0.03")
    with pytest.raises(DeploymentError, match="is older than"):
        read_existing_config(directory)


@pytest.mark.parametrize("seed", range(10))
def test_only_a_new_override_changes_a_configured_key(tmp_path, seed):
    generator, directory = random.Random(seed), RunDirectory(tmp_path)
    own_file, config, used_rates, is_configured = tmp_path / "own.toml", None, set(), False
    for revision in range(1, 20):
        file_rate, rate = generator.choice([0.1, 0.2, 0.3]), generator.choice([None, 0.1, 0.2, 0.4])
        own_file.write_text(f"{RATE_KEY} = {file_rate}")
        overrides = [f"{RATE_KEY}={rate}"] if rate else []
        is_configured &= rate is None or rate in used_rates
        expected = config.optimizer.learning_rate if is_configured else rate or file_rate
        requested = load_config(own_file, "tiny", overrides, config)
        arguments = resolve_arguments(directory, config, requested, own_file, overrides)
        arguments.store_history(directory)
        config = arguments.config
        assert config.optimizer.learning_rate == expected
        used_rates.add(rate)
        if generator.random() < 0.3:
            overrides = [f"{RATE_KEY}={revision / 1000}", f"{REVISION_KEY}={revision}"]
            config, is_configured = load_config(overrides=overrides, base=config), True


@pytest.mark.parametrize(("file_revision", "expected"), [(0, 0.001), (1, 0.03)])
def test_only_a_file_with_the_current_revision_changes_a_configured_key(
    tmp_path, file_revision, expected
):
    directory = write_local_run(tmp_path, [[], [f"{RATE_KEY}=0.001"]], 1)
    (path := tmp_path / "own.toml").write_text(
        f"{RATE_KEY} = 0.03\n{REVISION_KEY} = {file_revision}"
    )
    base = read_existing_config(directory)
    config, messages, _ = resolve_arguments(directory, base, load_config(path, base=base), path, [])
    assert config.optimizer.learning_rate == expected and RATE_KEY in messages[0]


def test_new_bundle_applies_no_setting_that_a_restore_has_discarded(machines):
    expected = machines.get_status()["settings"][RATE_KEY]
    invoke_command("backup", machines.operator, "-o", machines.root / "backup")
    invoke_command("configure", machines.operator, f"--set={RATE_KEY}=0.05")
    invoke_command("init", machines.operator, "--set=storage.checkpoint_count=5")
    machines.kill_nodes()
    for name in machines.names:
        shutil.rmtree(machines.root / name / "nodes")
    invoke_command("restore", machines.root / "backup", machines.root / "verifier-0")
    machines.start_nodes()
    machines.wait_for_status(lambda status: status["state"] == "paused")
    assert RATE_KEY in invoke_command("resume", machines.operator)
    config = RunDirectory(machines.operator).get_bundle("coordinator-0").read_config()
    assert config.optimizer.learning_rate == expected
    assert (
        machines.get_status()["settings"][REVISION_KEY] == config.training.settings_revision > 10**6
    )


def test_outdated_file_changes_other_keys_if_the_mixture_is_valid(tmp_path):
    directory = write_local_run(tmp_path, [[], ["optimizer.warmup_steps=500"]], 1)
    base, path = read_existing_config(directory), tmp_path / "own.toml"

    def resolve_file(decay_steps):
        text = f"optimizer.warmup_steps = 20\noptimizer.decay_steps = {decay_steps}"
        path.write_text(f"{REVISION_KEY} = 0\n{text}")
        return resolve_arguments(directory, base, load_config(path, base=base), path, []).config

    optimizer = resolve_file(777).optimizer
    assert (optimizer.warmup_steps, optimizer.decay_steps) == (500, 777)
    with pytest.raises(DeploymentError, match="warmup_steps"):
        resolve_file(100)


def test_rollback_with_an_outdated_run_file_undoes_no_configure(tmp_path):
    with start_cluster(tmp_path, steps=1, stage_count=1) as cluster:
        cluster.wait_until_finished()
        outdated_text = (tmp_path / "run.toml").read_text()
        invoke_command("configure", tmp_path, f"--set={RATE_KEY}=0.001")
    (tmp_path / "run.toml").write_text(outdated_text)
    run_command("rollback", tmp_path, "--step=0", "--yes")
    assert read_existing_config(RunDirectory(tmp_path)).optimizer.learning_rate == 0.001


def test_configure_before_resume_applies_no_setting_that_a_restore_has_discarded(machines):
    expected = machines.get_status()["settings"][RATE_KEY]
    invoke_command("backup", machines.operator, "-o", machines.root / "backup")
    invoke_command("configure", machines.operator, f"--set={RATE_KEY}=0.05")
    machines.kill_nodes()
    for name in machines.names:
        shutil.rmtree(machines.root / name / "nodes")
    invoke_command("restore", machines.root / "backup", machines.root / "verifier-0")
    machines.start_nodes()
    machines.wait_for_status(lambda status: status["state"] == "paused")
    edit_run_file(machines.operator, "microbatch_count = 16", "microbatch_count = 8")
    output = invoke_command("configure", machines.operator, "--set=training.step_count=900")
    settings = machines.get_status()["settings"]
    keys = RATE_KEY, "training.microbatch_count", "training.step_count"
    assert [settings[key] for key in keys] == [expected, 8, 900]
    assert f"The restore discarded {RATE_KEY}" in output


def test_new_run_from_another_runs_file_is_based_on_its_own_settings(tmp_path):
    for step_count in (500, 600):
        invoke_command("init", tmp_path / "first", f"--set=training.step_count={step_count}")
    arguments = "--run-file", tmp_path / "first/run.toml", "--set=training.seed=1"
    invoke_command("init", tmp_path / "second", *arguments)
    config = RunDirectory(tmp_path / "second").read_config()
    assert is_based_on(config, get_shared_settings(config))


def test_configure_accepts_the_history_of_an_earlier_release_and_shows_the_rate(tmp_path):
    overrides = [f"{RATE_KEY}=0.02", "optimizer.warmup_steps=0"]
    with start_cluster(tmp_path, overrides=overrides, stage_count=1, steps=1) as cluster:
        cluster.wait_until_finished()
        edit_run_file(
            tmp_path, "settings_history = []", 'settings_history = ["0:0123456789abcdef"]'
        )
        options = "--set=optimizer.decay_steps=2", "--set=optimizer.decay_shape=Linear"
        output = invoke_command("configure", tmp_path, *options)
    assert "The learning rate of step 1 changes from 0.02 to 0.0102." in output
