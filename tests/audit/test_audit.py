"""`audit` and `contributions`, on copies of one real run that are tampered with."""

import dataclasses
import json
import shutil
import sqlite3
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from stagewise.cli.formatting import format_ranges
from stagewise.codecs.replica import hash_weights
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.model.layout import create_layout
from stagewise.protocol.records import Commit, StepRoutes, Voters
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.blobs import create_blob_id
from stagewise.storage.chain import CHECKPOINT_KEY, CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import encode_checked
from stagewise.storage.files import read_records
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME, LedgerFile
from stagewise.training.snapshot import encode_snapshot
from stagewise.training.state import create_initial_state
from tests.cluster import invoke_command, start_cluster
from tests.storage.records import create_eviction, write_ledger

STEP_COUNT = 6


class StoredRun:
    """A stopped run whose files a test may change."""

    def __init__(self, run_directory):
        self.path = run_directory.path
        self.nodes = [path.parent for path in sorted(self.path.glob(f"nodes/*/{LEDGER_FILE_NAME}"))]
        directory, self.state = read_longest_ledger(run_directory)
        self.records = list(read_records(directory))
        commits = [index for index, item in enumerate(self.records) if isinstance(item, Commit)]
        self.commit_index = commits[-1]
        self.commit = self.records[self.commit_index]

    def find_copies(self, blob_id):
        return sorted(self.path.glob(f"nodes/*/{get_blob_path(blob_id)}"))

    def rewrite_ledgers(self, *last_records, nodes=None):
        """Replace the last commit, and hash the chain again."""
        for node in nodes or self.nodes:
            write_ledger(node, [*self.records[: self.commit_index], *last_records])

    def replace_first_stage(self, **fields):
        first, *others = self.commit.stages
        return replace(self.commit, stages=(replace(first, **fields), *others))

    def rewrite_routes(self, change_routes, *preceding_records, commit=None):
        path = self.find_copies(self.commit.routes)[0]
        routes = msgspec.msgpack.decode(path.read_bytes(), type=StepRoutes)
        data = msgspec.msgpack.encode(change_routes(routes) or routes)
        blob_id = create_blob_id(self.commit.attempt.number, data)
        path.with_name(blob_id).write_bytes(data)
        self.rewrite_ledgers(*preceding_records, replace(commit or self.commit, routes=blob_id))

    def execute_sql(self, node, statement):
        with closing(sqlite3.connect(node / LEDGER_FILE_NAME)) as connection, connection:
            connection.execute(statement)

    def write_metadata(self, node, key, value):
        with closing(LedgerFile(node)) as file:
            file.write_metadata(key, encode_checked(value), True)

    def assert_audit(self, exit_code, message):
        assert message in invoke_command("audit", self.path, expected_status=exit_code)


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    overrides = ["scheduling.participation=1.0", "scheduling.min_workers_per_stage=2"]
    overrides += ["training.max_steps_in_flight=4", "training.overlap_ramp_steps=0"]
    directory = tmp_path_factory.mktemp("run")
    with start_cluster(directory, overrides=overrides, steps=STEP_COUNT, stage_count=2) as cluster:
        cluster.wait_until_finished()
    return cluster.run_directory


@pytest.fixture
def run(finished_run, tmp_path):
    shutil.copytree(finished_run.path, tmp_path / "run")
    return StoredRun(type(finished_run)(tmp_path / "run"))


def test_intact_run_passes(run):
    run.assert_audit(0, "2 of 2 stages rebuilt")
    run.rewrite_routes(lambda routes: routes)
    run.assert_audit(0, f"in {STEP_COUNT} of the last {STEP_COUNT} steps")


def test_running_run_passes(tmp_path):
    overrides = [
        "storage.snapshot_interval_steps=2",
        "storage.route_step_count=3",
        "storage.checkpoint_interval_steps=4",
        "storage.checkpoint_count=1",
    ]
    with start_cluster(tmp_path, overrides=overrides, stage_count=2) as cluster:
        for step_count in range(2, 40, 4):
            cluster.wait_for_steps(step_count)
            invoke_command("audit", tmp_path)


@pytest.mark.parametrize("node_index", range(3))
@pytest.mark.parametrize(
    ("statement", "message"),
    [
        (
            "UPDATE entries SET data = data || 'x' WHERE entry_index = 3",
            "3 does not match its hash",
        ),
        ("DELETE FROM entries WHERE entry_index = 3", "entry 3 is missing"),
        ("DELETE FROM entries WHERE entry_index >= 5", "entry 5 is missing"),
        ("REPLACE INTO metadata VALUES ('promise', 'x')", "promise does not match its hash"),
        ("DROP TABLE entries", "is damaged"),
    ],
)
def test_tampered_ledger_fails_in_any_copy(run, node_index, statement, message):
    run.execute_sql(run.nodes[node_index], statement)
    run.assert_audit(1, message)
    run.assert_audit(1, f"ledger of {run.nodes[node_index].name}")


def test_copy_with_another_valid_history_fails(run):
    run.rewrite_ledgers(replace(run.commit, loss=0.0), nodes=run.nodes[:1])
    run.assert_audit(1, f"differ at confirmed entry {run.commit_index}")


def test_copy_that_is_behind_is_a_warning(run):
    write_ledger(run.nodes[1], run.records[:-4])
    run.assert_audit(0, "verifier-0 is 4 records behind")


def test_tampered_state_checkpoint_fails(run):
    run.rewrite_ledgers(*run.records[run.commit_index :])
    run.write_metadata(run.nodes[1], CHECKPOINT_KEY, run.state)
    run.assert_audit(0, "passed")
    run.state.committed_step_counts[next(iter(run.state.workers))] += 1
    run.write_metadata(run.nodes[1], CHECKPOINT_KEY, run.state)
    run.assert_audit(1, "verifier-0: the state checkpoint differs")


@pytest.mark.parametrize("copy_index", [0, 1])
@pytest.mark.parametrize("kind", ["snapshot", "update", "detector"])
def test_tampered_blob_fails_in_any_copy(run, copy_index, kind):
    stage = run.state.stages[0]
    blob_ids = {"snapshot": stage.snapshot, "update": stage.updates[-1]}
    path = run.find_copies(blob_ids.get(kind, run.state.detectors[0]))[copy_index]
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)
    run.assert_audit(1, f"{path} does not match its hash")


def test_one_missing_copy_is_a_warning_and_two_are_a_violation(run):
    first, second = run.find_copies(run.state.stages[0].snapshot)
    first.unlink()
    run.assert_audit(0, "lacks a part of the committed state")
    second.unlink()
    run.assert_audit(1, "stage 0: no verifier has an intact copy")


def test_erased_node_is_no_violation(run):
    shutil.rmtree(run.nodes[0])
    shutil.rmtree(run.nodes[1])
    run.assert_audit(0, "2 of 2 stages rebuilt")


def test_blobs_of_a_commit_without_a_saved_confirmation_are_used(run):
    for node in run.nodes:
        run.write_metadata(node, CONFIRMED_LENGTH_KEY, run.commit_index)
    previous = [item for item in run.records if isinstance(item, Commit)][-2]
    for path in run.find_copies(previous.stages[0].detector):
        path.unlink()
    run.assert_audit(0, "passed")


def test_weights_that_differ_from_the_ledger_fail(run):
    run.rewrite_ledgers(run.replace_first_stage(weights_hash="0" * 64))
    run.assert_audit(1, "stage 0: the stored state has weights_hash")


@pytest.mark.parametrize("node_count", [1, 3])
def test_commit_with_an_evicted_contributor_fails(run, node_count):
    worker_id = run.commit.stages[0].contributors[0]
    commit = run.replace_first_stage(auditors=(), audited_counts=())
    run.rewrite_ledgers(create_eviction(worker_id), commit, nodes=run.nodes[-node_count:])
    run.assert_audit(1, f"contributor {worker_id} was evicted at step {STEP_COUNT - 1}")


def test_commit_with_an_evicted_auditor_fails(run):
    evicted_id, other_id = run.commit.stages[0].auditors
    commit = run.replace_first_stage(contributors=(other_id,), accepted_counts=())
    run.rewrite_ledgers(create_eviction(evicted_id), commit)
    run.assert_audit(1, "one of the auditors")


def test_commit_that_names_another_weight_version_fails(run):
    run.rewrite_ledgers(replace(run.commit, staleness=(run.commit.staleness + 1) % 4))
    run.assert_audit(1, "the workers did not use the weights of version")


def test_commit_on_weights_older_than_the_window_fails(run):
    run.rewrite_ledgers(replace(run.commit, staleness=4))
    run.assert_audit(1, "training.max_steps_in_flight")


def test_evicted_worker_that_only_the_routes_name_fails(run):
    evicted_id, other_id = sorted(run.state.eligible_worker_ids[0])

    def change_routes(routes):
        for sample_id, (first, last) in routes.hops.items():
            routes.hops[sample_id] = (replace(first, workers=(other_id, evicted_id)), last)

    commit = run.replace_first_stage(
        contributors=(other_id,),
        accepted_counts=(),
        auditors=(),
        audited_counts=(),
        voters=Voters((other_id,), 1),
    )
    run.rewrite_routes(change_routes, create_eviction(evicted_id), commit=commit)
    run.assert_audit(1, f"used data of worker {evicted_id}, which was evicted")


def change_first_route(change_hops):
    def change_routes(routes):
        sample_id = min(routes.hops)
        routes.hops[sample_id] = change_hops(*routes.hops[sample_id])

    return change_routes


@pytest.mark.parametrize(
    ("change_routes", "message"),
    [
        (change_first_route(lambda a, b: (a, replace(b, input_digest=b"x"))), "digest chain"),
        (change_first_route(lambda a, b: (a, replace(b, input_gradient_digest=b""))), "chain"),
        (change_first_route(lambda a, b: (a,)), "did not pass all 2 stages"),
        (lambda routes: replace(routes, hops={}), "committed without a route"),
        (lambda routes: routes.hops.update({-1: ()}), "the ledger does not commit it here"),
        (lambda routes: replace(routes, replica_hashes=("a", "b")), "did not use the weights"),
    ],
)
def test_invalid_routes_fail(run, change_routes, message):
    run.rewrite_routes(change_routes)
    run.assert_audit(1, message)


def test_directory_without_a_ledger_fails(run):
    shutil.rmtree(run.path / "nodes")
    run.assert_audit(1, "has no ledger")


def test_contributions_without_a_ledger_or_a_verifier_names_the_remedy(run):
    shutil.rmtree(run.path / "nodes")
    assert "Start the verifiers" in invoke_command("contributions", 0, run.path, expected_status=1)


def test_contributions_lists_the_steps_of_a_worker(run):
    worker_id = run.commit.stages[1].contributors[0]
    result = json.loads(invoke_command("contributions", worker_id, run.path, "--json"))
    assert len(result["steps"]) == run.state.committed_step_counts[worker_id]
    assert (result["steps"][-1], result["stage_index"]) == (STEP_COUNT - 1, 1)
    assert format_ranges(result["steps"]) in invoke_command("contributions", worker_id, run.path)
    assert "not enrolled" in invoke_command("contributions", 999, run.path, expected_status=1)
    assert format_ranges([0, 1, 2, 7, 9, 10]) == "0-2, 7, 9-10"


def test_launcher_of_one_machine_among_several_has_no_missing_blobs(run):
    shutil.rmtree(run.path / "nodes" / "verifier-1")
    (path,) = run.find_copies(run.commit.routes)
    content = path.read_bytes()
    path.unlink()
    run.assert_audit(1, "no verifier has an intact copy")
    nodes = json.loads((run.path / "nodes.json").read_text())
    local_nodes = [node for node in nodes if node["name"] != "verifier-1"]
    (run.path / "nodes.json").write_text(json.dumps(local_nodes))
    output = invoke_command("audit", run.path, expected_status=1)
    assert "verifier-0 lacks" in output and "no verifier has" not in output
    path.write_bytes(content)
    run.assert_audit(0, "The audit passed")


def replace_last_weight(run, value):
    """Commit `value` in the output head, with hashes that match."""
    layout = create_layout(run.state.model, 1)
    state = create_initial_state(layout, RunDirectory(run.path).read_config())
    weights = state.weights.clone()
    weights[-1] = value
    state = dataclasses.replace(state, version=STEP_COUNT, weights=weights)
    data = b"".join(encode_snapshot(lambda: state))
    blob_id = create_blob_id(run.commit.attempt.number, data)
    for path in run.find_copies(run.commit.routes):
        path.with_name(blob_id).write_bytes(data)
    stage = replace(
        run.commit.stages[1],
        weights_hash=hash_weights(weights),
        replica_hash=state.replica_hash,
        snapshot=blob_id,
        snapshot_version=STEP_COUNT,
        update=None,
    )
    run.rewrite_ledgers(replace(run.commit, stages=(run.commit.stages[0], stage)))


@pytest.mark.parametrize("value", [float("nan"), float("-inf")])
def test_non_finite_weights_fail_audit_export_and_evaluate(run, tmp_path, value):
    replace_last_weight(run, value)
    for arguments in (["audit"], ["evaluate"], ["export", "-o", tmp_path / "model"]):
        assert "non-finite weights" in invoke_command(*arguments, run.path, expected_status=1)
    assert not (tmp_path / "model").exists()


def test_evaluate_reports_a_loss_whose_perplexity_overflows(run):
    replace_last_weight(run, 1e9)
    assert "perplexity inf" in invoke_command("evaluate", run.path)
