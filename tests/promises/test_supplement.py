"""Products, shadow shares and provisional outliers in a recorded history with a failover."""

import dataclasses

import pytest
from msgspec.structs import replace

from stagewise.testing.attack import AttackSpec
from stagewise.testing.history.history import History
from stagewise.verification.fences import Flag
from stagewise.verification.judge import DirectionJudge
from tests.promises.instrumentation import instrument_node
from tests.promises.recorded_cluster import RecordedCluster, check_history
from tests.promises.supplement import (
    OpinionSent,
    ProductRequested,
    check_supplement,
    find_supplement_violations,
)


class FalseOutlierCluster(RecordedCluster):
    node_hook = f"{__name__}:flag_honest_results"


def flag_honest_results(run_directory, spec):
    """Flag the losses of microbatch 0, so that similar ones pass provisionally."""
    instrument_node(run_directory, spec)
    judge_measured = DirectionJudge._judge_measured

    def add_flags(judge, measured, *arguments):
        outliers = [
            item for item in measured if (judge.result_name, item.microbatch) == ("loss", 0)
        ]
        flags = dict.fromkeys(outliers, Flag(False, "a false alarm"))
        return flags | judge_measured(judge, measured, *arguments)

    DirectionJudge._judge_measured = add_flags


@pytest.fixture(scope="module")
def history(tmp_path_factory) -> History:
    """With fewer microbatches than workers, idle workers get shadow shares."""
    attacks = [
        "noise,stage=0,target=weight_gradient,start_step=3",
        "scale,stage=1,target=activation,start_step=3",
    ]
    sizes = {"workers_per_stage": 10, "microbatch_count": 4}
    with FalseOutlierCluster(tmp_path_factory.mktemp("run"), attacks, **sizes) as cluster:
        cluster.wait_for_steps(4)
        with cluster.stop_nodes("verifier-1"):
            cluster.wait_for_more_steps(3)
        cluster.wait_until(lambda status: sum(bool(item.evidence) for item in status.workers) > 1)
        cluster.wait_for_more_steps(60)
    return check_history(cluster)


def list_violated_guarantees(history: History, **changes) -> set[str]:
    altered = dataclasses.replace(history, **changes)
    return {violation.guarantee for violation in find_supplement_violations(altered)}


def test_history_has_no_violation_and_covers_each_mechanism(history):
    counts = check_supplement(history)
    print(counts)
    assert counts["evicted attackers"] == 2
    for name in ("products", "redirections", "committed outliers", "shadow shares"):
        assert counts[name], name


def test_outlier_without_second_opinions_is_rejected(history):
    events = [event for event in history.events if not isinstance(event, OpinionSent)]
    assert list_violated_guarantees(history, events=events) == {"P1"}


def test_committed_uploads_of_an_attacker_are_rejected(history):
    attacks = dict.fromkeys(history.names.values(), AttackSpec("scale", target="weight_gradient"))
    assert list_violated_guarantees(history, attacks=attacks) == {"P1", "P4"}


def test_product_request_after_an_eviction_is_rejected(history):
    request = history.select_events(ProductRequested)[0]
    last_attempt = history.timeline.steps[-1].commit.attempt
    events = [*history.events, replace(request, attempt=last_attempt, node=min(history.attacks))]
    assert list_violated_guarantees(history, events=events) == {"P3"}
