"""The summary of a local run that was restored from a backup."""

import pytest

from stagewise.cli.local import _format_summary
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.summary import create_summary
from tests.cluster import invoke_command, start_cluster


@pytest.mark.xfail(strict=True, reason="The backup lacks the record of the later first attack.")
def test_carried_eviction_of_an_attacker_is_not_counted_as_honest(tmp_path):
    run, backup, copy = tmp_path / "run", tmp_path / "backup", tmp_path / "copy"
    sizes = {"stage_count": 1, "workers_per_stage": 3}
    with start_cluster(run, ["zeros,start_step=2"], steps=1, **sizes) as cluster:
        cluster.wait_until_finished()
    invoke_command("backup", run, "-o", backup)
    with start_cluster(run, steps=8, **sizes) as cluster:
        cluster.wait_until_finished()
    assert "evictions carried over: 1." in invoke_command("restore", backup, copy)
    assert "honest workers evicted: 0 of" in _format_summary(create_summary(RunDirectory(copy)))
