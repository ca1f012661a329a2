"""The positive control of `attack_matrix.py` must keep up with the verifier that it patches."""

import subprocess
import sys
from pathlib import Path

import msgspec

from stagewise.testing.harness.matrix import CaseResult
from tests.testing.harness_runs import SMALL_RUN

SCRIPT = Path(__file__).parents[2] / "benchmarks" / "detection" / "attack_matrix.py"


def test_without_verification_every_backdoor_forger_commits_and_stays(tmp_path):
    output_file = tmp_path / "results.jsonl"
    attacks = ("upload_backdoor,size=0.35,count=3", "hand_off_backdoor,size=1,trigger=32,count=2")
    command = [sys.executable, SCRIPT, "clean", "--no-verification", f"--output={output_file}"]
    command += ["--start-step=1", "--attempts=10", *(f"--attack={attack}" for attack in attacks)]
    command += [f"--set={item}" for item in (*SMALL_RUN, "scenario.attacker_links=fastest")]
    subprocess.run(command, check=True)
    result = msgspec.json.decode(output_file.read_bytes(), type=CaseResult)

    assert len(result.attackers) == 5
    for record in result.attackers:
        assert record.evicted_step is None, record
        assert record.corrupted_microbatch_count + record.corrupted_upload_count > 0, record
