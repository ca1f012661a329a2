"""Quiet attacks, false flags and probes, which only audits decide, on real processes."""

import functools

import pytest

from stagewise.detection.hand_offs.observation import Flag
from stagewise.protocol.trusted import Direction
from stagewise.testing.history.composition import find_auditors
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.known_answers import KnownLosses
from tests.promises.instrumentation import instrument_node
from tests.promises.recorded_cluster import RecordedCluster, check_history


def count_evictions(status):
    return sum(worker.evidence is not None for worker in status.workers)


def omit_known_loss_disputes(run_directory, spec):
    """Only audits of training microbatches can then give a strike for a wrong loss."""
    KnownLosses._are_losses_right = lambda known_losses, payload: True
    instrument_node(run_directory, spec)


@pytest.mark.parametrize(
    "attack",
    [
        "scale,factor=0.98,target=loss,stage=2",
        "alternating_drift,size=0.03,target=input_gradient,stage=1",
    ],
)
def test_quiet_attacker_is_evicted(tmp_path, attack):
    cluster = RecordedCluster(tmp_path, [f"{attack},reviewer=honest"], workers_per_stage=6)
    cluster.node_hook = f"{__name__}:omit_known_loss_disputes"
    with cluster:
        cluster.wait_until(
            lambda status: status.committed_step_count >= 300 or count_evictions(status)
        )
        cluster.wait_for_more_steps(3)
    history = check_history(cluster)
    [(worker_id, (_, evidence))] = history.timeline.evictions.items()
    assert history.names[worker_id] in history.attacks and evidence.check == "audit"


def flag_losses(microbatch_count, run_directory, spec):
    """Take the losses of the first `microbatch_count` microbatches for outliers."""
    instrument_node(run_directory, spec)
    flag_results = Inspection.flag_results

    def add_flags(inspection, direction, work_items):
        flag_results(inspection, direction, work_items)
        if inspection._codecs.layout.is_last and direction is Direction.FORWARD:
            for work in work_items:
                if work.microbatch < microbatch_count:
                    work.results[direction].flag = Flag(False, "a false alarm")

    Inspection.flag_results = add_flags


flag_first_loss = functools.partial(flag_losses, 1)
flag_every_loss = functools.partial(flag_losses, 10**6)


class OneOutlierCluster(RecordedCluster):
    node_hook = f"{__name__}:flag_first_loss"


class LossSpikeCluster(RecordedCluster):
    node_hook = f"{__name__}:flag_every_loss"


@pytest.mark.parametrize("worker_count", [2, 5])
def test_p9_false_flags_on_every_result_evict_no_one_and_stop_no_step(tmp_path, worker_count):
    with LossSpikeCluster(tmp_path, workers_per_stage=worker_count, microbatch_count=6) as cluster:
        cluster.wait_until(
            lambda status: status.committed_step_count >= 5 or count_evictions(status)
        )
    assert not check_history(cluster).timeline.evictions


def test_outliers_and_attackers_are_audited_without_routine_audits(tmp_path):
    """With fewer microbatches than workers, idle workers get probes."""
    attacks = [
        "noise,stage=0,target=weight_gradient,start_step=3",
        "scale,stage=1,target=activation,start_step=3",
    ]
    sizes = {"workers_per_stage": 10, "microbatch_count": 4}
    overrides = ["verification.audit_fraction=0"]
    with OneOutlierCluster(tmp_path, attacks, overrides, **sizes) as cluster:
        cluster.wait_for_steps(4)
        with cluster.stop_nodes("verifier-1"):
            cluster.wait_for_more_steps(3)
        cluster.wait_until(lambda status: count_evictions(status) > 1)
        cluster.wait_for_more_steps(60)
    history = check_history(cluster)
    auditors = [find_auditors(history, step, stage_index=2) for step in history.timeline.steps]
    outlier_counts = [len(names[0]) for names in auditors if 0 in names]
    assert len(outlier_counts) > 50 and min(outlier_counts) >= 2
    assert not all(all(names.values()) for names in auditors)
