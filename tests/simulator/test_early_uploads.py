"""Weight gradients that are summed or uploaded before the admitted set is known.

Ordinary seeds have equal links and small shares, so they start neither early.
"""

from unittest import mock

import pytest

from stagewise.model import executor
from stagewise.model.executor import StageExecutor
from stagewise.testing.simulator.simulation import Simulation
from stagewise.verification.uploads import UploadJudge
from stagewise.verifier import stage, upload_requests
from stagewise.verifier.capacity import CapacityModel
from stagewise.verifier.upload_requests import UploadRequests

pytestmark = pytest.mark.usefixtures("single_thread")

SEEDS = range(40)


@pytest.fixture(autouse=True)
def start_uploads_early(monkeypatch):
    """Treat every uplink as slow and every share as large, however many microbatches drop."""
    monkeypatch.setattr(CapacityModel, "compute_upload_delay", lambda model, link: 1e-9)
    for module in (stage, upload_requests):
        monkeypatch.setattr(module, "MIN_EARLY_UPLOAD_FRACTION", 0)
    monkeypatch.setattr(executor, "CHUNK_ROWS_PER_CHANNEL", 1)
    monkeypatch.setattr(executor, "MIN_ADVANCED_CHUNK_COUNT", 1)


def find_refuted_honest_workers(seed: int) -> set[str]:
    """Run a seed. The checksum would keep a wrong upload out of the commit, and so hide a bug."""
    simulation, refuted_ids, seal_uploads = Simulation(seed), set(), UploadJudge.seal_uploads

    def seal_and_record(judge, uploads):
        verdicts = seal_uploads(judge, uploads)
        refuted_ids.update(upload.worker_id for upload in uploads if upload.is_refuted)
        return verdicts

    with mock.patch.object(UploadJudge, "seal_uploads", seal_and_record):
        simulation.run()
    names = {simulation.history.workers[worker_id].name for worker_id in refuted_ids}
    return names - simulation.cluster.attacker_names


@pytest.mark.parametrize("seed", SEEDS)
def test_honest_uploads_hold_exactly_the_admitted_microbatches(seed):
    assert not find_refuted_honest_workers(seed)


def reuse_early_upload_for_subset(monkeypatch):
    fetch_upload = UploadRequests.fetch_upload

    def fetch_superset(requests, work_items):
        supersets = (share for share in requests._requests if share.issuperset(work_items))
        return fetch_upload(requests, next(supersets, work_items))

    monkeypatch.setattr(UploadRequests, "fetch_upload", fetch_superset)


def keep_early_sum_after_drop(monkeypatch):
    def compute_without_discarding(stage_executor, keys):
        stage_executor._unsummed_keys = []
        return stage_executor._extend_partial_sum(keys).flat

    monkeypatch.setattr(StageExecutor, "compute_weight_gradient", compute_without_discarding)


@pytest.mark.parametrize("plant_bug", [reuse_early_upload_for_subset, keep_early_sum_after_drop])
def test_upload_with_a_dropped_microbatch_is_caught(monkeypatch, plant_bug):
    plant_bug(monkeypatch)
    assert any(map(find_refuted_honest_workers, SEEDS))
