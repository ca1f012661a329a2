"""No copy of a local run shares its etcd keys with the original."""

import json
import shutil

from stagewise.audit.run import audit_run
from stagewise.deployment.quorum_read import read_current_state
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.maintenance import run_trusted_nodes
from tests.cluster import run_command, start_cluster
from tests.etcd import etcd_cluster  # noqa: F401


def test_rollback_of_a_run_copied_before_its_upgrade_leaves_the_original(tmp_path, etcd_cluster):  # noqa: F811
    original = RunDirectory(tmp_path / "original")
    overrides = [f"cluster.etcd_endpoints={json.dumps(etcd_cluster.endpoints)}"]
    with start_cluster(original.path, overrides=overrides, steps=2, stage_count=1) as cluster:
        cluster.wait_until_finished()
    for path in original.path.glob("launch-*"):  # Release 0.4.0 wrote none.
        path.unlink()
    copy = RunDirectory(shutil.copytree(original.path, tmp_path / "copy"))
    run_command("rollback", copy.path, "--step=0", "--yes")
    with run_trusted_nodes(original):
        pass
    assert [read_current_state(item).committed_step_count for item in (original, copy)] == [2, 0]
    for report in map(audit_run, (original, copy)):
        assert not report.violations and "etcd" not in str(report.warnings)
