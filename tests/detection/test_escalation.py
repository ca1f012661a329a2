"""Which uploads are requested again in the finest codec."""

import pytest

from stagewise.detection.hand_offs.observation import Flag
from stagewise.detection.state import DetectorState, decode_state, encode_state
from stagewise.detection.uploads.escalation import ESCALATION_ATTEMPT_COUNT, Escalation

OUTLIER, VIOLATION = Flag(False, ""), Flag(True, "")


def test_uploads_without_a_flag_or_in_the_finest_codec_are_not_repeated():
    escalation = Escalation(DetectorState(), 0)
    escalation.record_flag("passed", None, is_precise=False)
    escalation.record_flag("precise", OUTLIER, is_precise=True)
    assert escalation.select_repetitions(["passed", "precise", "skipped"]) == []
    assert not escalation.is_active


def test_outliers_cost_one_repetition_in_an_attempt():
    escalation = Escalation(DetectorState(), 0)
    for upload in ("first", "second"):
        escalation.record_flag(upload, OUTLIER, is_precise=False)
    assert escalation.select_repetitions(["first", "second"]) == ["first"]
    assert escalation.is_active
    escalation.record_flag("repetition", OUTLIER, is_precise=True)
    assert escalation.select_repetitions(["repetition", "second"]) == []


@pytest.mark.parametrize("violation_attempt", [None, 3])
def test_only_a_refuted_quorum_excuses_no_outlier(violation_attempt):
    state = DetectorState(confirmed_violation_attempt=violation_attempt)
    escalation = Escalation(state, 5)
    escalation.record_flag("outlier", OUTLIER, is_precise=True)
    escalation.record_flag("passed", Flag(False, "", is_advisory=True), is_precise=True)
    escalation.record_confirmation("outlier")
    assert escalation.is_rejected("outlier") == (violation_attempt is not None)
    assert not escalation.is_rejected("passed")
    assert state.confirmed_violation_attempt == violation_attempt


@pytest.mark.parametrize("attempt_number", [0, 7])
def test_confirmed_violation_escalates_later_attempts_after_a_restart(attempt_number):
    escalation = Escalation(state := DetectorState(), attempt_number)
    escalation.record_flag("passed", None, is_precise=False)
    escalation.record_flag("forged", VIOLATION, is_precise=False)
    assert not escalation.is_active, "a minority can send a violation"
    escalation.record_confirmation("forged")
    assert escalation.select_repetitions(["passed", "skipped"]) == ["passed", "skipped"]
    state, last_number = (
        decode_state(encode_state(state)),
        attempt_number + ESCALATION_ATTEMPT_COUNT,
    )
    assert Escalation(state, last_number).is_active
    assert not Escalation(state, last_number + 1).is_active
