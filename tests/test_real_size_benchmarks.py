"""The small cases of the large transfers and of the failover in benchmarks/real_size/."""

import json

import pytest

from tests.test_benchmarks import SMALL_MODEL, run_python

SMALL_CASE = f"--step-seconds 0.5 --set training.microbatch_count=60 {SMALL_MODEL}"


@pytest.mark.parametrize("transfer", ["joins", "backup"])
def test_steps_commit_beside_a_transfer(transfer):
    output = run_python(f"-m benchmarks.real_size --steps 10 --transfer {transfer} {SMALL_CASE}")
    summary = json.loads(output.splitlines()[-1])
    assert (summary["min_admitted_count"], summary["refusal_count"]) == (60, 0)


def test_standby_downloads_the_stage_and_commits():
    output = run_python(f"-m benchmarks.real_size.failover --steps 3 {SMALL_CASE}")
    result = json.loads(output.splitlines()[-1])
    assert result["update_count"] >= 3
    assert 0 <= result["download_seconds"] <= result["commit_seconds"]
