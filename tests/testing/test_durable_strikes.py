"""A strike is in the ledger before its worker is told, and counts once."""

import asyncio

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection.state import decode_state
from stagewise.detection.worker_record import WorkerRecord, decode_record
from stagewise.protocol.records import Strikes
from stagewise.protocol.worker import StrikeNotice
from stagewise.storage.ledger import Ledger
from tests.testing.harness_runs import create_harness

STAGE_INDEX = 1


def inject_fault_until_notice(harness):
    """Corrupt the fastest worker's activations, and return its ID once it gets a `StrikeNotice`."""
    harness.run_steps(4)
    workers = harness.cluster.list_workers(STAGE_INDEX)
    worker = max(workers, key=lambda item: item.link.profile.uplink_bits_per_second)
    notices = []

    def repair_on_notice(request):
        if isinstance(request, StrikeNotice):
            notices.append(request)
            worker.restore_results()

    worker.link.on_request = repair_on_notice
    worker.alter_results(parse_attack_spec("noise,target=activation"))
    harness.run_until(lambda: notices)
    return harness.totals.state.get_invitation_workers()[worker.record.name]


def count_stored_strikes(harness, worker_id):
    harness.run_steps(harness.totals.step_count + 6)
    state = decode_state(harness.cluster.read_blob(harness.totals.state.detectors[STAGE_INDEX]))
    return len(state.records.get(worker_id, WorkerRecord()).strike_attempts)


def test_p8_strike_survives_a_restart_before_its_attempt_ends():
    with create_harness("training.overlap_ramp_steps=0") as harness:
        worker_id = inject_fault_until_notice(harness)
        for machine in harness.cluster.verifiers:
            machine.kill_process()
            machine.schedule_start(0.1)
        assert count_stored_strikes(harness, worker_id) == 1


def test_p9_fault_counts_once_although_its_strike_is_recorded_late(monkeypatch):
    append_record = Ledger.append

    async def delay_strikes(ledger, record):
        min_attempt_count = ledger.state.attempt_count + 6
        while isinstance(record, Strikes) and ledger.state.attempt_count < min_attempt_count:
            await asyncio.sleep(0.05)
        await append_record(ledger, record)

    monkeypatch.setattr(Ledger, "append", delay_strikes)
    # In a stage this small, a worker with a strike still gets audits of later attempts.
    with create_harness("training.overlap_ramp_steps=0", "local.workers_per_stage=3") as harness:
        worker_id = inject_fault_until_notice(harness)
        encoded = harness.totals.state.worker_records[worker_id]
        assert len(decode_record(encoded).strike_attempts) == 1
        assert count_stored_strikes(harness, worker_id) == 1
