"""A run continues only with its own data, or with data of a higher `data.revision`."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from stagewise.data.errors import DataError
from stagewise.data.sampler import Sampler
from stagewise.deployment.expected_data import (
    DATA_VERSION_FILE_NAME,
    TrainedData,
    check_trained_data,
)
from stagewise.deployment.stored_status import read_longest_ledger
from tests.cluster import create_config, invoke_command, run_command, start_cluster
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


def test_init_refuses_a_revision_that_holds_out_trained_text(tmp_path):
    write_corpus(corpus := tmp_path / "corpus.bin", seed=0)
    with Machines(tmp_path, 2, f"data.sources={corpus}") as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["is_current"])
        machines.kill_nodes("coordinator-0")
        np.roll(np.fromfile(corpus, "<u2"), 5000).tofile(corpus)
        command = "init", machines.operator, "--set=data.revision=1"
        assert "was training data" in invoke_command(*command, expected_status=1)
        write_corpus(corpus, seed=1)
        invoke_command(*command)
        write_corpus(
            corpus, seed=0
        )  # The ledger has not adopted the revision, so it can be undone.
        invoke_command("init", machines.operator, "--set=data.revision=0")


def test_init_checks_a_revision_while_all_nodes_are_stopped(tmp_path):
    write_corpus(corpus := tmp_path / "corpus.bin", seed=0)
    with Machines(tmp_path, 2, f"data.sources={corpus}") as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["is_current"])
    command = "init", machines.operator, "--set=data.revision=1"
    option = "--set=data.validation_fraction=0.2"
    assert "cannot rise" in invoke_command(*command, option, expected_status=1)
    np.roll(np.fromfile(corpus, "<u2"), 5000).tofile(corpus)
    assert "was training data" in invoke_command(*command, expected_status=1)
    write_corpus(corpus, seed=1)
    invoke_command(*command, option)


def test_init_checks_all_earlier_revisions_while_all_nodes_are_stopped(tmp_path):
    write_corpus(corpus := tmp_path / "corpus.bin", seed=0)
    first_tokens = np.fromfile(corpus, "<u2")
    with Machines(tmp_path, 2, f"data.sources={corpus}") as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["is_current"])
    write_corpus(corpus, seed=1)
    invoke_command("init", machines.operator, "--set=data.revision=1")
    np.roll(first_tokens, 5000).tofile(corpus)
    command = "init", machines.operator, "--set=data.revision=2"
    assert "was training data" in invoke_command(*command, expected_status=1)


@pytest.mark.parametrize("withdraws_revision", [False, True])
def test_init_keeps_the_history_that_only_the_ledger_has(tmp_path, withdraws_revision):
    write_corpus(corpus := tmp_path / "corpus.bin", seed=0)
    first_tokens = np.fromfile(corpus, "<u2")
    with Machines(tmp_path, 2, f"data.sources={corpus}") as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["is_current"])
        if not withdraws_revision:  # As in a directory of release 0.4.0.
            (machines.operator / DATA_VERSION_FILE_NAME).unlink()
        write_corpus(corpus, seed=1)
        invoke_command("init", machines.operator, "--set=data.revision=1")
        if withdraws_revision:
            machines.kill_nodes(name := "coordinator-0")
            shutil.copy(machines.operator / "bundles" / name / "run.toml", tmp_path / name)
            machines.start_nodes(name)
            machines.wait_for_status(lambda status: status["leader_unix_time"])
            invoke_command("init", machines.operator, "--set=data.revision=2")
            invoke_command("init", machines.operator, "--set=data.revision=1")
    np.roll(first_tokens, 5000).tofile(corpus)
    command = "init", machines.operator, "--set=data.revision=3"
    assert "was training data" in invoke_command(*command, expected_status=1)
    write_corpus(corpus, seed=2)
    invoke_command(*command)


def test_accepted_data_is_not_checked_against_its_own_history(tmp_path):
    write_corpus(corpus := tmp_path / "corpus.bin", seed=0)
    config = create_config([f"data.sources={corpus}"])
    version = (sampler := Sampler(config)).version
    earlier = replace(version, trained_passages=version.held_out_passages[0])
    trained_data = [TrainedData(version.add_history(earlier), config.model.sequence_length)]
    check_trained_data(trained_data, sampler)
    revised = replace(config, data=replace(config.data, revision=1))
    with pytest.raises(DataError, match="was training data"):
        check_trained_data(trained_data, Sampler(revised))
