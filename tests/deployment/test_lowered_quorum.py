"""The quorum that `local` derives for its own workers never becomes that of a deployment."""

from stagewise.deployment.run_directory import RunDirectory
from tests.cluster import create_overrides, invoke_command, run_command


def test_derived_run_has_the_requested_quorum_after_launches_that_recorded_nothing(tmp_path):
    command = "local", "--run-dir", tmp_path / "first"
    overrides = create_overrides(1, stage_count=1, workers_per_stage=1)
    run_command(*command, *(f"--set={item}" for item in overrides))
    options = "--workers-per-stage=4", f"--steps={10**12}"
    for index in range(2):
        option = f"--set=storage.checkpoint_count={10**9}"
        run_command(*command, *options, option, expected_status=1)
        derived = RunDirectory(tmp_path / f"derived-{index}")
        invoke_command("init", derived.path, "--from-run", tmp_path / "first")
        assert derived.read_config().verification.min_live_workers == "auto"
        assert derived.read_config().scheduling.min_workers_per_stage == "auto"
    for options, expected in [((), "auto"), (("--set=scheduling.min_workers_per_stage=5",), 5)]:
        copied = RunDirectory(tmp_path / f"copied-{expected}")
        invoke_command("init", copied.path, "--run-file", tmp_path / "first/run.toml", *options)
        assert copied.read_config().scheduling.min_workers_per_stage == expected
