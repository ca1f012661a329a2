"""A stage whose only selected worker returns no results."""

import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.protocol.status import DIVERGENCE_PREFIX
from stagewise.transport.link import LinkProfile
from tests.testing.harness_runs import create_harness
from tests.testing.test_omitted_probes import restart_verifiers
from tests.testing.test_probation import TWO_STAGES


class Decliner:
    """Its engine replies with empty payloads, as for any result that is not finite."""

    checks_results = True

    def __init__(self, seed):
        pass

    def corrupt_loss(self, losses, context):
        return losses * float("nan")


class UploadDecliner:
    checks_results = True

    def __init__(self, seed):
        pass

    def corrupt_weight_gradient(self, gradients, context):
        return {name: item * float("nan") for name, item in gradients.items()}


@pytest.fixture
def harness():
    """The first worker of the last stage gets all admitted work."""
    overrides = ("scheduling.participation=0.1", "training.max_steps_in_flight=1")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        for slot, worker in enumerate(harness.cluster.list_workers(1)):
            worker.link.profile = LinkProfile(4e5 * 0.9**slot if slot else 2e6, 1e8, 0.001)
        harness.run_steps(6)
        yield harness


def start_declining(workers, class_name="Decliner"):
    for worker in workers:
        worker.start_attack(parse_attack_spec(f"{__name__}:{class_name}"), {})


def test_p9_sole_contributor_that_declines_its_tasks_refuses_one_attempt(harness):
    start_declining(harness.cluster.list_workers(1)[:1])
    assert sum(not harness.run_attempt() for _ in range(10)) == 1
    assert not any(DIVERGENCE_PREFIX in cause for cause in harness.totals.refusal_causes)


def test_sole_contributors_that_decline_in_turn_establish_a_divergence(harness):
    start_declining(harness.cluster.list_workers(1))
    for _ in range(6):
        harness.run_attempt()
    assert any(DIVERGENCE_PREFIX in cause for cause in harness.totals.refusal_causes)


def test_p6_sole_contributor_that_declines_its_upload_establishes_no_divergence(harness):
    start_declining(harness.cluster.list_workers(1)[:1], "UploadDecliner")
    assert sum(not harness.run_attempt() for _ in range(10)) == 1
    assert not any(DIVERGENCE_PREFIX in cause for cause in harness.totals.refusal_causes)


@pytest.mark.parametrize("class_name", ["Decliner", "UploadDecliner"])
def test_p6_divergence_is_reported_again_after_a_restart(harness, class_name):
    start_declining(harness.cluster.list_workers(1), class_name)
    harness.run_attempt()  # Its results precede the attack.
    assert not any(harness.run_attempt() for _ in range(14))
    restart_verifiers(harness)
    harness.totals.refusal_causes.clear()
    assert not any(harness.run_attempt() for _ in range(8))
    assert any(DIVERGENCE_PREFIX in cause for cause in harness.totals.refusal_causes)


@pytest.mark.parametrize(
    "attack",
    [f"{__name__}:Decliner", "withhold,target=loss,reviewer=honest"],
    ids=["declines", "withholds"],
)
def test_p6_peers_with_failures_replace_a_sole_contributor_after_a_restart(harness, attack):
    """The peers must pass their probes first."""
    attacker, *peers = harness.cluster.list_workers(1)
    for peer in peers:
        peer.alter_results(parse_attack_spec("withhold,target=loss,reviewer=withhold"))
    assert sum(harness.run_attempt() for _ in range(3)) < 3
    attacker.alter_results(parse_attack_spec(attack))
    restart_verifiers(harness)
    for peer in peers:
        peer.restore_results()
    assert any(harness.run_attempt() for _ in range(10))
