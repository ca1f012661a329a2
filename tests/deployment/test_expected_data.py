import subprocess

from tests.cluster import STAGEWISE_COMMAND
from tests.data.corpora import write_nanogpt_file
from tests.deployment.machines import Machines


def test_first_leader_refuses_an_incomplete_copy_of_the_data(tmp_path):
    files = [write_nanogpt_file(tmp_path / f"{index}.bin", range(256)) for index in range(2)]
    with Machines(tmp_path, 2, f"data.sources={tmp_path}/*.bin"):
        files[1].unlink()
        command = [*STAGEWISE_COMMAND, "coordinator", tmp_path / "coordinator-0"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert "256 tokens here" in result.stderr and result.returncode == 1
