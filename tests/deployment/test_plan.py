"""`stagewise plan`, and the roofline under it."""

import json

import pytest

from tests.cluster import invoke_command

FAST_VERIFIERS = "--process-mbytes=100000", "--optimizer-seconds=0.3"


def create_plan(*arguments, preset="7b"):
    options = f"--preset={preset}", "--json", *FAST_VERIFIERS, *arguments
    return json.loads(invoke_command("plan", *options))


def test_scale_model_has_a_tenth_of_the_step_time():
    expected = create_plan("--optimizer-seconds=3")["step_seconds"] / 10
    assert create_plan(preset="home")["step_seconds"] == pytest.approx(expected, rel=0.02)


def test_totals_follow_from_the_step():
    plan = create_plan("--set=training.overlap_ramp_steps=0")
    assert plan["token_count"] == 50_000 * 256 * 512
    assert plan["days"] == pytest.approx(50_000 * plan["step_seconds"] / 86_400)
    assert create_plan()["days"] > plan["days"]
    link_terabytes = 10e9 / 8 * 30 * 86_400 / 1e12
    utilization = plan["limit_seconds"]["verifier_link"] / plan["step_seconds"]
    assert plan["sent_terabytes_per_month"]["verifier"] == pytest.approx(
        utilization * link_terabytes
    )


def test_duration_includes_the_larger_deltas_of_the_ramp():
    options = "--set=training.step_count=500", "--verifier-mbit=1000"
    # Both have one step in flight, and only the ramp has deltas of two passes.
    expected = create_plan(*options, "--set=training.max_steps_in_flight=1")["days"]
    assert create_plan(*options)["days"] > 1.1 * expected


@pytest.mark.parametrize(
    ("options", "limit", "remedy"),
    [
        ("--uplink-mbit=10", "uplinks", "--uplink-mbit=20"),
        ("--downlink-mbit=30", "downlinks", "--workers=960"),
        ("--worker-tflops=2", "devices", "--workers=960"),
        ("--verifier-mbit=1000", "verifier_link", "--relays-per-stage=4"),
        ("--verifiers=4", "verifier_link", "--verifiers=16"),
        ("--verifier-mbit=1000 --relays-per-stage=1", "relay_link", "--relays-per-stage=2"),
        ("--process-mbytes=300", "verifier_process", "--relays-per-stage=4"),
        ("--optimizer-seconds=30", "optimizer", "--optimizer-seconds=10"),
        ("--set=training.max_steps_in_flight=1", "latency", "--set=training.max_steps_in_flight=4"),
    ],
)
def test_limit_is_named_and_its_remedy_helps(options, limit, remedy):
    plan = create_plan(*options.split())
    assert plan["limit"] == limit and plan["step_seconds"] > plan["limit_seconds"][limit]
    assert create_plan(*options.split(), remedy)["step_seconds"] < 0.7 * plan["step_seconds"]
    assert "TB a month" in invoke_command("plan", "--preset=7B", *options.split())


def test_run_directory_and_its_file_give_their_own_machines(tmp_path):
    verifiers = ",".join(f"127.0.0.1:{port}" for port in range(7410, 7414))
    invoke_command("init", tmp_path, "--preset=7b", f"--verifier={verifiers}")
    for path in (tmp_path, tmp_path / "run.toml"):
        output = invoke_command("plan", path, "--json", *FAST_VERIFIERS)
        assert json.loads(output) == create_plan("--verifiers=4")


@pytest.mark.parametrize(
    ("option", "status", "expected"),
    [
        ("--workers=30", 1, "at least 240 workers"),
        ("--workers=100000000", 1, "workers_per_stage"),
        ("--uplink-mbit=nan", 2, "not a number"),
        ("--hostile-fraction=10", 2, "range"),
    ],
)
def test_impossible_run_is_refused(option, status, expected):
    assert expected in invoke_command("plan", "--preset=7b", option, expected_status=status)
