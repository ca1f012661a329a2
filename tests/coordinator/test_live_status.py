"""`status` and `contributions` on a real cluster."""

import json

from tests.cluster import invoke_command, start_cluster


def test_status_credits_every_microbatch_and_reports_lost_nodes(tmp_path):
    sizes = {"steps": 50_000, "stage_count": 2, "workers_per_stage": 3}
    overrides = ["local.verifier_count=3", "monitoring.dashboard=false"]
    with start_cluster(tmp_path, overrides=overrides, **sizes) as cluster:
        status = cluster.wait_for_steps(3)
        workers = [worker for worker in status.workers if worker.stage_index == 1]
        admitted_count = sum(step.admitted_count for step in status.recent_steps)
        assert sum(worker.accepted_microbatch_count for worker in workers) == admitted_count
        assert status.stages[1].audit_count > 0

        cluster.stop_node("verifier-2")
        cluster.stop_node("worker-1-0")
        causes = ("verifier-2 has not answered", "stage 1 has 2 of 3 workers online")
        cluster.wait_until(lambda status: all(cause in str(status.warnings) for cause in causes))
        output = invoke_command("status", tmp_path)
        assert f"warning: {causes[0]}" in output and "of training, at" in output
    worker = max(workers, key=lambda worker: worker.audited_microbatch_count)
    result = json.loads(invoke_command("contributions", worker.worker_id, tmp_path, "--json"))
    assert result["audited_microbatch_count"] >= worker.audited_microbatch_count
    assert result["audited_steps"]
