"""P1: the committed weights are those of one process that trains on the committed samples."""

import pytest
from msgspec.structs import replace

from stagewise.model.executor import StageExecutor
from stagewise.training import state
from tests.cluster import invoke_command
from tests.data.corpora import write_chat_token_file
from tests.promises.instrumentation import instrument_node
from tests.promises.recorded_cluster import (
    RecordedCluster,
    check_history,
    check_single_process_equivalence,
    find_worker,
)


@pytest.mark.parametrize("worker_count", [1, 2, 30])
def test_weights_match_a_single_process(tmp_path, worker_count):
    sizes = {"workers_per_stage": worker_count, "microbatch_count": max(16, 2 * worker_count)}
    overrides = [f"verification.min_live_workers={min(worker_count, 2)}"]
    with RecordedCluster(tmp_path, overrides=overrides, steps=8, **sizes) as cluster:
        cluster.wait_until_finished()
    check_single_process_equivalence(cluster, check_history(cluster))


@pytest.mark.parametrize("optimizer", ["adamw", "muon"])
@pytest.mark.parametrize("depth", [1, 2, 3, 4])
def test_weights_match_a_single_process_at_each_depth(tmp_path, depth, optimizer):
    overrides = [f"training.max_steps_in_flight={depth}", f"optimizer.name={optimizer}"]
    with RecordedCluster(tmp_path, overrides=overrides, steps=12) as cluster:
        cluster.wait_until_finished()
    history = check_history(cluster)
    assert max(step.commit.staleness for step in history.timeline.steps) == depth - 1
    check_single_process_equivalence(cluster, history)
    invoke_command("audit", tmp_path)


def test_qwen_on_conversations_matches_a_single_process(tmp_path):
    overrides = [f"data.sources={write_chat_token_file(tmp_path)}", "data.mask_documents=true"]
    overrides += ["model.architecture=qwen3", "model.vocabulary_size=300"]
    with RecordedCluster(tmp_path / "run", overrides=overrides, steps=8) as cluster:
        cluster.wait_until_finished()
    check_single_process_equivalence(cluster, check_history(cluster))


@pytest.mark.parametrize("victim", ["verifier-1", "coordinator-0"])
def test_crash_with_open_attempts_loses_no_step_and_no_sample(tmp_path, victim):
    overrides = ["training.overlap_ramp_steps=3"]
    with RecordedCluster(tmp_path, overrides=overrides) as cluster:
        cluster.wait_for_steps(5)
        with cluster.hold_in_phase(victim, "prepare"):
            cluster.stop_node(victim)
        cluster.start_node(victim)
        cluster.pause_after_steps(8)
    check_single_process_equivalence(cluster, check_history(cluster))


def test_flag_on_the_last_backward_hand_off_drops_the_microbatch_at_every_stage(tmp_path):
    # Stage 0 returns no input gradient, so stage 1 sends the last hand-off of a path.
    attack = "noise,stage=1,target=input_gradient,start_step=2"
    with RecordedCluster(tmp_path, [attack], steps=10, workers_per_stage=5) as cluster:
        cluster.wait_until_finished()
    history = check_history(cluster)
    steps = {step.commit.attempt: step for step in history.timeline.steps}
    assert any(
        history.get_recorded_id(result.attempt) in steps for result in history.corrupt_microbatches
    )
    check_single_process_equivalence(cluster, history)


@pytest.mark.parametrize("phase", ["flow", "reduce", "prepare"])
def test_eviction_in_mid_step_removes_work_that_had_passed(tmp_path, phase):
    # The held verifier must not be replaced, or the attempt would end for that reason.
    overrides = ["cluster.failover_seconds=60"]
    with RecordedCluster(tmp_path, overrides=overrides, workers_per_stage=4) as cluster:
        worker_id = find_worker(cluster.wait_for_steps(2), "worker-1-0").worker_id
        cluster.wait_for_contribution("worker-1-0")
        with cluster.hold_in_phase("verifier-0", phase):
            cluster.evict_worker(worker_id)
        cluster.pause_after_steps(3)
    history = check_history(cluster)
    assert list(history.timeline.evictions) == [worker_id]
    check_single_process_equivalence(cluster, history)


def test_share_of_a_worker_that_dies_before_its_upload_is_redone(tmp_path):
    names = [f"worker-{stage_index}-0" for stage_index in range(3)]
    with RecordedCluster(tmp_path, workers_per_stage=4) as cluster:
        for name in names:
            with cluster.hold_in_phase(name, "reduce"):
                cluster.stop_node(name)
        cluster.pause_after_steps(2)
    history = check_history(cluster)
    assert any(
        all(result.kind != "upload" for result in history.results[step.commit.attempt, name])
        for step in history.timeline.steps
        for stage in step.commit.stages
        for name in map(history.names.get, stage.contributors)
        if name in names
    ), "no commit holds a hand-off of a worker that died before its upload"
    check_single_process_equivalence(cluster, history)


def multiply_epsilon(run_directory, spec):
    compute_scalars = state.compute_scalars

    def compute_wrong_scalars(*arguments):
        scalars = compute_scalars(*arguments)
        return replace(scalars, epsilon=10 * scalars.epsilon)

    state.compute_scalars = compute_wrong_scalars
    instrument_node(run_directory, spec)


def flush_small_gradients(run_directory, spec):
    """Audits cannot detect it, and it hardly changes the gradient's norm."""
    compute = StageExecutor.compute_weight_gradient

    def compute_and_change(executor, *arguments):
        gradient = compute(executor, *arguments)
        if (rows := executor.layout.split(gradient).get("model.embed_tokens.weight")) is not None:
            rows[rows.square() < 0.005**2 * rows.square().mean(-1, keepdim=True)] = 0
        return gradient

    StageExecutor.compute_weight_gradient = compute_and_change
    instrument_node(run_directory, spec)


@pytest.mark.parametrize(
    ("plant_bug", "worker_count"), [(multiply_epsilon, 2), (flush_small_gradients, 1)]
)
def test_planted_bug_is_caught(tmp_path, plant_bug, worker_count):
    """With several shares, the routing decides whether a flushed value changes the sum's sign."""
    overrides = [f"verification.min_live_workers={worker_count}"]
    sizes = {"stage_count": 2, "workers_per_stage": worker_count}
    cluster = RecordedCluster(tmp_path, overrides=overrides, steps=8, **sizes)
    cluster.node_hook = f"{__name__}:{plant_bug.__name__}"
    with cluster:
        cluster.wait_until_finished()
    history = check_history(cluster)
    with pytest.raises(AssertionError, match="the weight change of stage"):
        check_single_process_equivalence(cluster, history)
