"""The consequences of one worker's answer to the task with known losses."""

import asyncio

import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection.hand_offs.known_answers import TOKEN_MAGNITUDE
from stagewise.protocol.status import DIVERGENCE_PREFIX, EvictWorker
from stagewise.verifier.attempt import known_answers
from stagewise.verifier.attempt.known_answers import KNOWN_MICROBATCH
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.stage import Stage
from stagewise.verifier.tasks import StageTasks
from tests.testing.harness_runs import create_harness
from tests.testing.test_probation import find_fastest_worker

LAST_STAGE_INDEX = 2


@pytest.mark.parametrize("is_contributor", [True, False])
def test_p3_no_commit_relies_on_the_known_losses_of_an_evicted_worker(monkeypatch, is_contributor):
    """The eviction follows the stage's last round. The other answers are withheld."""
    request_forward, prepare_step = StageTasks.request_forward, Stage.prepare_step
    contributor_ids, answering_ids, requests = set(), [], []

    async def record_answer(tasks, work_items):
        worker_id = work_items[0].link.worker_id
        if work_items[0].microbatch != KNOWN_MICROBATCH:
            contributor_ids.add(worker_id)
        elif answering_ids or (worker_id in contributor_ids) != is_contributor:
            return None
        else:
            answering_ids.append(worker_id)
        return await request_forward(tasks, work_items)

    async def delay_commit(stage, request, ledger):
        if request.stage_index == LAST_STAGE_INDEX and answering_ids and not requests:
            requests.append(request)
            await asyncio.sleep(1)
        return await prepare_step(stage, request, ledger)

    def exclude_auditor(pool, links):
        return [link for link in links if link.worker_id != idle_id]

    overrides = "training.max_steps_in_flight=1", "training.microbatch_count=16"
    with create_harness(*overrides) as harness:
        harness.run_steps(3)
        name = harness.cluster.list_workers(LAST_STAGE_INDEX)[0].record.name
        idle_id = harness.totals.state.get_invitation_workers()[name]
        monkeypatch.setattr(WorkerPool, "select_prompt_links", exclude_auditor)
        harness.run_steps(5)
        monkeypatch.setattr(StageTasks, "request_forward", record_answer)
        monkeypatch.setattr(Stage, "prepare_step", delay_commit)
        eligible_ids = harness.totals.state.eligible_worker_ids[LAST_STAGE_INDEX]
        if not is_contributor:
            contributor_ids.update(set(eligible_ids) - {idle_id})
        harness.run_until(lambda: requests)
        harness.call_coordinator(EvictWorker(answering_ids[0], "a test"))
        assert not harness.run_attempt()


def test_p9_wrong_losses_on_which_all_workers_agree_are_reported_as_divergence(monkeypatch):
    """Huge weights falsify the expectation that the layers' updates vanish."""
    with create_harness("training.microbatch_count=8") as harness:
        harness.run_steps(2)
        monkeypatch.setattr(known_answers, "are_known_losses_right", lambda *arguments: False)
        harness.run_steps(10, max_refusal_count=6)
        assert harness.get_status().stalls[0].cause.startswith(DIVERGENCE_PREFIX)
    assert not harness.totals.strike_counts


class FaultInOneTask:
    """Alters the losses of its first test input only."""

    reviewer = "honest"
    fault_count = 0

    def corrupt_loss(self, losses, context):
        if context.stage_input.abs().max() >= TOKEN_MAGNITUDE / 2 and not self.fault_count:
            self.fault_count += 1
            losses /= 2
        return losses


def test_p9_one_wrong_answer_gives_one_strike():
    with create_harness("local.workers_per_stage=3", "training.microbatch_count=16") as harness:
        harness.run_steps(2)
        worker = find_fastest_worker(harness, LAST_STAGE_INDEX)
        worker.start_attack(parse_attack_spec(f"{__name__}:FaultInOneTask"), {})
        harness.run_until(lambda: worker.record.first_attack_attempt)
        harness.run_steps(harness.totals.step_count + 6)
    assert harness.totals.strike_counts == {1: 1}
