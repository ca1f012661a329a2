"""A run of real processes on a real etcd, which the audit then compares with the mirrors."""

import asyncio
import json

from stagewise.audit.run import audit_run
from stagewise.storage.etcd_log import EtcdLog
from tests.cluster import start_cluster
from tests.etcd import etcd_cluster  # noqa: F401


def wait_for_more_steps(cluster):
    status = cluster.wait_for_steps(1)
    return cluster.wait_for_steps(status.committed_step_count + 3)


async def replace_confirmed_entry(log):
    index = await log.get_length() - 3
    await log.truncate(index, (await log.read(index, 1))[0])
    await log.append(index, [b"forged"])
    await log.close()


def test_run_survives_the_loss_of_its_leader_and_of_etcd(tmp_path, etcd_cluster):  # noqa: F811
    overrides = [
        f"cluster.etcd_endpoints={json.dumps(etcd_cluster.endpoints)}",
        "local.coordinator_count=2",
    ]
    with start_cluster(
        tmp_path, overrides=overrides, stage_count=2, workers_per_stage=1
    ) as cluster:
        first = wait_for_more_steps(cluster)
        etcd_cluster.kill_member(0)
        cluster.stop_node(first.leader)
        assert wait_for_more_steps(cluster).epoch > first.epoch
        etcd_cluster.erase()
        status = wait_for_more_steps(cluster)
    report = audit_run(cluster.run_directory)
    assert report.violations == []
    assert any(check.startswith("etcd: ") for check in report.checks)

    asyncio.run(
        replace_confirmed_entry(EtcdLog(cluster.run_directory.read_config().cluster, status.run_id))
    )
    assert "and etcd differ" in audit_run(cluster.run_directory).violations[0]
