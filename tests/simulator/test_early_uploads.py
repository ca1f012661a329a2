"""Weight gradients that are uploaded before the admitted set is known.

Ordinary seeds have equal links, so no upload starts before the stage's flow has ended.
"""

from unittest import mock

import pytest

from stagewise.testing.simulator.simulation import Simulation
from stagewise.testing.simulator.world import ViolationError
from stagewise.verifier.attempt import early_uploads, open_attempt
from stagewise.verifier.attempt.uploads import Uploads
from stagewise.verifier.scheduling.capacity import CapacityModel
from stagewise.verifier.scheduling.strikes import StageStrikes
from tests.simulator.attacks import force_attack

pytestmark = pytest.mark.usefixtures("single_thread")

SEEDS = range(40)


@pytest.fixture(autouse=True)
def start_uploads_early(monkeypatch):
    """Treat every uplink as slow, however many microbatches drop."""
    monkeypatch.setattr(CapacityModel, "compute_upload_delay", lambda model, link: 1e-9)
    for module in (open_attempt, early_uploads):
        monkeypatch.setattr(module, "MIN_EARLY_UPLOAD_FRACTION", 0)


def find_refuted_honest_workers(seed: int) -> set[str]:
    """Run a seed. The audits would keep a wrong upload out of the commit, and so hide a bug."""
    simulation, options = Simulation(seed), {"side_effect": StageStrikes.add_strike}
    with mock.patch.object(StageStrikes, "add_strike", autospec=True, **options) as add_strike:
        simulation.run()
    history = simulation.checker.get_history()
    strikes = {(history.names[call.args[1]], call.args[3]) for call in add_strike.call_args_list}
    return {name for name, check in strikes if is_honest(history.attacks.get(name), check)}


def is_honest(attack, check: str) -> bool:
    """A withholder's own results are correct, but it may contradict its peers as an auditor."""
    if attack is None:
        return True
    is_false_review = check == "review" and attack.options.get("reviewer") == "contradict"
    return attack.name == "withhold" and not is_false_review


@pytest.mark.parametrize("seed", SEEDS)
def test_honest_uploads_hold_exactly_the_admitted_microbatches(seed):
    assert not find_refuted_honest_workers(seed)


def test_upload_with_a_dropped_microbatch_is_caught(monkeypatch):
    force_attack(monkeypatch, "zeros,target=input_gradient")
    cover_work = Uploads.cover_work

    def cover_supersets(uploads, work_items):
        shares = [item.share for item in uploads._entries if set(item.share) & set(work_items)]
        cover_work(uploads, [*work_items, *(work for share in shares for work in share)])

    monkeypatch.setattr(Uploads, "cover_work", cover_supersets)
    with pytest.raises(ViolationError, match=r"P1: .* summed microbatches \[.*\], not"):
        for seed in SEEDS:
            Simulation(seed).run()
