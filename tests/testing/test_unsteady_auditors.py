"""Auditors that are faulty, delay their digests, or lack the weights."""

import pytest

from stagewise.adversaries.engine import AttackingEngine
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import DIGEST_SIZE, EMPTY_DIGEST, Audit, Digests, MeasureLink
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_case
from stagewise.transport.link import LinkProfile
from stagewise.verifier.audits import probes
from stagewise.verifier.scheduling.timing import MIN_BYTES_PER_SECOND
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    assert_no_blame_or_stall,
    create_harness,
)
from tests.testing.test_eviction_records import pools  # noqa: F401
from tests.testing.test_probation import find_fastest_worker

TWO_STAGES = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16")


def find_worker(harness, engine):
    return next(item for item in harness.cluster.workers if item.attacker is engine._attacker)


@pytest.mark.parametrize("wrong_count", [1, 2])
def test_p9_one_wrong_audit_of_a_probe_gives_one_strike(monkeypatch, pools, wrong_count):  # noqa: F811
    """`wrong_count` auditors call a result not finite. One is then offline for several steps."""
    draw_operands, execute_batch = probes.draw_operands, AttackingEngine.execute_batch
    probe_inputs, faulty_workers = [], []

    def record_operands(codecs, seed):
        operands = draw_operands(codecs, seed)
        probe_inputs.extend(operands[: codecs.layout.is_first])
        return operands

    def replace_first_digest(engine, batch):
        replies = execute_batch(engine, batch)
        is_probe = isinstance(batch[0], Audit) and batch[0].operands.inputs == probe_inputs[:1]
        if not is_probe or len(faulty_workers) == wrong_count:
            return replies
        faulty_workers.append(find_worker(harness, engine))
        return [Digests(EMPTY_DIGEST + replies[0].content[DIGEST_SIZE:])]

    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(5)
        monkeypatch.setattr(probes, "draw_operands", record_operands)
        monkeypatch.setattr(AttackingEngine, "execute_batch", replace_first_digest)
        harness.run_until(lambda: harness.totals.strike_counts)
        worker_id = harness.totals.state.get_invitation_workers()[faulty_workers[0].record.name]
        harness._faults._pause_worker(faulty_workers[0])
        harness.run_until(lambda: pools[0].links[worker_id].connection.close("a test") is None)
        harness.run_steps(harness.totals.step_count + 30)
    assert harness.totals.strike_counts == {1: wrong_count}


def test_p9_auditor_with_a_tiny_measured_uplink_cannot_delay_its_digests(monkeypatch):
    """It sends its first link sample slowly, and refuses all later ones."""
    execute_batch, samples = AttackingEngine.execute_batch, []

    def delay_digests(engine, batch):
        if engine._attacker is not worker.attacker:
            return execute_batch(engine, batch)
        if isinstance(batch[0], MeasureLink) and batch[0].size:
            if samples:
                raise RequestError("unexpected_message", "the link sample is withheld")
            samples.append(batch[0])
        elif samples:
            worker.link.profile = LinkProfile()
        replies = execute_batch(engine, batch)
        if isinstance(replies[0], Digests) and is_delaying:
            worker.attacker.delay_reply(len(replies[0].content) / MIN_BYTES_PER_SECOND)
        return replies

    def measure_steps():
        start_time = harness.virtual_seconds
        harness.run_steps(harness.totals.step_count + 30)
        return harness.virtual_seconds - start_time

    monkeypatch.setattr("stagewise.testing.harness.run.JOIN_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(AttackingEngine, "execute_batch", delay_digests)
    with create_harness(*TWO_STAGES, "local.workers_per_stage=10") as harness:
        worker, is_delaying = harness.cluster.list_workers(0)[0], False
        worker.link.profile = LinkProfile(8 * MIN_BYTES_PER_SECOND)
        harness.run_steps(5)
        clean_seconds, is_delaying = measure_steps(), True
        assert clean_seconds / measure_steps() >= 0.8
        assert worker._has_attacked


def test_p4_attacker_is_evicted_while_nine_newcomers_lack_the_weights(pools):  # noqa: F811
    with create_harness(*TWO_STAGES, "local.workers_per_stage=6") as harness:
        harness.run_steps(3)
        worker = find_fastest_worker(harness)
        for _ in range(9):
            harness.cluster.add_worker(0)
            harness.cluster.workers[-1].link.profile = LinkProfile(downlink_bits_per_second=3000)
        harness.run_until(lambda: len(pools[0].links) == 15)
        worker.start_attack(parse_attack_spec("zeros,reviewer=honest"), {})
        result = run_case(harness, Case("", (), 22))
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)
