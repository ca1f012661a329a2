"""Each fact of a ledger's state, after each operation. See the journal's table of them."""

import pytest

from stagewise.deployment.backups.carried_records import list_carried_records
from stagewise.deployment.backups.survivors import SurvivingExclusions
from stagewise.protocol.data_records import DataVersion
from stagewise.protocol.records import (
    CheckpointPin,
    Epoch,
    Restore,
    Revocation,
    Rollback,
    Settings,
    Succession,
)
from stagewise.storage.errors import RecordError
from stagewise.transport.peers import remove_verifiers
from tests.storage.records import (
    create_commit,
    create_eviction,
    create_first_records,
    create_state,
    write_ledger,
)
from tests.storage.test_settings_and_checkpoints import VALUES

VERIFIERS = ("a:1", "b:1", "c:1")
FACTS = {
    "steps": lambda state: (state.committed_step_count, state.stages),
    "pins": lambda state: (state.pinned_steps, state.get_pinned_blobs()),
    "evictions": lambda state: state.evictions,
    "revocations": lambda state: (state.revoked_invitation_ids, state.evicted_invitation_ids),
    "members": lambda state: state.verifiers,
    "data periods": lambda state: state.data_periods,
}


def create_run(step_count=4):
    state = create_state(create_first_records(checkpoint_interval_steps=1, checkpoint_count=9))
    state.apply(Epoch(2, "", data=DataVersion(0, "data", 1000), verifiers=VERIFIERS))
    state.apply(CheckpointPin(3, is_pinned=True))
    for _ in range(step_count):
        state.apply(create_commit(state))
    for record in (create_eviction(0), Revocation(("a",)), Revocation(("b",), is_eviction=True)):
        state.apply(record)
    return state


def list_restore_records(state):
    survivors = SurvivingExclusions(state, "")
    return list_carried_records(state, Restore(0.0), (), survivors, None, is_paused=True)


@pytest.mark.parametrize(
    ("list_records", "expected_changes"),
    [
        (list_restore_records, {}),
        (lambda state: [Rollback(2, 0.0)], {"steps": FACTS["steps"](create_run(2))}),
        (
            lambda state: [Epoch(3, "", verifiers=remove_verifiers(VERIFIERS, ["verifier-1"]))],
            {"members": ("a:1", "removed", "c:1")},
        ),
        (lambda state: [Epoch(3, "", verifiers=VERIFIERS)], {}),
    ],
    ids=["restore", "rollback", "removal", "rotation"],
)
def test_operation_changes_only_its_own_facts(list_records, expected_changes):
    before, state = create_run(), create_run()
    for record in list_records(state):
        state.apply(record)
    expected = {name: get_fact(before) for name, get_fact in FACTS.items()}
    assert all(expected.values())
    assert {
        name: get_fact(state) for name, get_fact in FACTS.items()
    } == expected | expected_changes


@pytest.mark.parametrize("is_trial_backup", [False, True])
def test_later_ledger_gives_its_end_and_a_pin_beyond_the_last_step(tmp_path, is_trial_backup):
    def create_settings(step_count):
        changes = {"training.step_count": step_count, "training.settings_revision": step_count}
        return Settings(VALUES | changes)

    records, succession = [*create_first_records(), create_settings(10)], Succession("next", ("a",))
    write_ledger(tmp_path, [*records, create_settings(20), CheckpointPin(15, True), succession])
    trial_records = [Restore(1.0, "trial"), Epoch(10**12, "")] if is_trial_backup else []
    state = create_state([*records, *trial_records])
    (survivors := SurvivingExclusions(state, "")).read_directory(tmp_path)
    ended = survivors.find_succession(())
    for record in list_carried_records(state, Restore(1.0), (), survivors, ended, is_paused=True):
        state.apply(record)
    assert (state.pinned_steps, state.succession) == ({15}, succession)
    state.apply(Epoch(10**13, ""))
    with pytest.raises(RecordError, match="the run's last, 10"):
        state.apply(CheckpointPin(16, True))
