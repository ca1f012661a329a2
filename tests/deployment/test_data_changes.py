"""A run continues only with its own data, or with data of a higher `data.revision`."""

import shutil

import numpy as np
import pytest

from stagewise.data.errors import DataError
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from tests.cluster import invoke_command, run_command, start_cluster
from tests.deployment.machines import Machines


def write_corpus(path, seed):
    """Replace the file by a rename, which a running coordinator does not observe."""
    np.random.default_rng(seed).integers(10, 250, 20_000).astype("<u2").tofile(f"{path}.new")
    shutil.move(f"{path}.new", path)


def test_other_data_is_refused_until_the_revision_increases(tmp_path):
    directory, corpus = tmp_path / "run", tmp_path / "corpus.bin"

    def create_cluster(revision):
        overrides = [f"data.sources={corpus}", f"data.revision={revision}"]
        overrides.append("local.coordinator_count=2")
        return start_cluster(directory, overrides=overrides, stage_count=2, steps=100_000)

    def run_coordinator_with_empty_disk(name):
        cluster.stop_node(name)
        shutil.rmtree(cluster.run_directory.get_node_directory(name))
        index = name.removeprefix("coordinator-")
        return run_command("coordinator", directory, "--index", index, expected_status=1).stderr

    write_corpus(corpus, seed=0)
    with create_cluster(revision=0) as cluster:
        leader = cluster.wait_for_steps(2).leader
        (standby,) = set(cluster.list_nodes("coordinator")) - {leader}
        write_corpus(corpus, seed=1)
        for name in (standby, leader):
            output = run_coordinator_with_empty_disk(name)
            assert "set data.revision = 1" in output and "Traceback" not in output
    with pytest.raises(DataError, match="differs from the run's"):
        create_cluster(revision=0).__enter__()

    _, state = read_longest_ledger(cluster.run_directory)
    with create_cluster(revision=1) as cluster:
        status = cluster.wait_for_steps(state.committed_step_count + 2)
    assert all(worker.state != "evicted" for worker in status.workers)
    with pytest.raises(DataError, match="data of revision 1"):
        create_cluster(revision=0).__enter__()


def test_init_warns_of_a_revision_without_a_clean_held_out_part(tmp_path):
    write_corpus(corpus := tmp_path / "corpus.bin", seed=0)
    with Machines(tmp_path, 2, f"data.sources={corpus}") as machines:
        machines.start_run()
        for index in range(4):
            machines.start_worker(f"worker-{index}", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.kill_nodes("coordinator-0")
        command = "init", machines.operator, "--set=data.revision=1"
        tokens = np.fromfile(corpus, "<u2")
        np.roll(tokens, 5000).tofile(corpus)
        assert "no held-out loss" not in invoke_command(*command)
        tokens[::40] = 9
        tokens.tofile(corpus)
        assert "no held-out loss" in invoke_command(*command)
        write_corpus(
            corpus, seed=0
        )  # The ledger has not adopted the revision, so it can be undone.
        invoke_command("init", machines.operator, "--set=data.revision=0")
