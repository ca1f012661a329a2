"""The stored detector state, and its migrations."""

import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

from stagewise.detection.hand_offs.features import Feature
from stagewise.detection.hand_offs.losses import LossFeature
from stagewise.detection.state import decode_state, encode_state
from stagewise.detection.worker_record import decode_record
from stagewise.detection.worker_states import State, count_strikes, decide_eviction, get_state
from stagewise.protocol.records import Evidence
from stagewise.storage.files import read_blob, read_state

NODE_DIRECTORY = Path(__file__).parents[1] / "compatibility/releases/0.3.0/nodes/verifier-1"


@pytest.fixture
def released_state(tmp_path):
    """The state of the last stage, which has the features of losses and of input gradients."""
    directory = shutil.copytree(NODE_DIRECTORY, tmp_path / "node")
    return read_blob(directory, read_state(directory).detectors[1])


def test_migration_keeps_the_baselines(released_state):
    old, (losses, gradients) = (
        msgspec.msgpack.decode(released_state),
        decode_state(released_state).baselines,
    )
    loss_centers, centers = (
        np.frombuffer(old[key][1][0][1], "<f4") for key in ("forward", "backward")
    )
    assert len(losses.statistics.centers) == len(LossFeature)
    np.testing.assert_array_equal(losses.statistics.centers, loss_centers[2:])
    assert gradients.statistics.spreads.shape == (len(Feature),)
    features = [Feature.SLOPE, Feature.SLOPE_ERROR, Feature.INVERSE_RANK, Feature.INPUT_SIZE]
    np.testing.assert_array_equal(gradients.statistics.centers[features], centers[[0, 7, 8, 10]])
    assert gradients.moments.covariance.shape == (16, 16)


def test_migration_keeps_strikes_and_pending_evictions(released_state):
    old, evidence = msgspec.msgpack.decode(released_state), Evidence("slope", 1, 2, 21.0, 20.0, "")
    old["forward"][2][0] = [{7: [[0.0, 10.0], [2, 1]]}, {8: evidence}]
    records = decode_state(encode_state(decode_state(msgspec.msgpack.encode(old)))).records
    assert count_strikes(records[7], 2) == 1
    assert decide_eviction(7, records[7]) is None
    assert decide_eviction(8, records[8]).evidence == evidence


def test_migration_makes_no_strike_of_a_small_score(released_state):
    old = msgspec.msgpack.decode(released_state)
    old["forward"][2][0] = [{7: [[0.0, 1.0], [2, 1]]}, {}]
    assert 7 not in decode_state(msgspec.msgpack.encode(old)).records


@pytest.mark.parametrize(
    ("score", "fields", "expected_count", "expected_state"),
    [
        pytest.param(1.0, {}, 1, State.PROBATION, id="0.4.0"),
        pytest.param(
            4.0, {"total_strike_count": 4, "needs_shadow_share": True}, 4, State.UNVERIFIED
        ),
        pytest.param(5.0, {"total_strike_count": 5}, 5, State.EVICTED),
    ],
)
def test_record_of_format_4_keeps_its_strikes_and_its_backoff(
    released_state, score, fields, expected_count, expected_state
):
    evidence = Evidence("audit", 1, 2, score, 4.0, "")
    old_record = {"strikes": [score, 90], "evidence": evidence, "backoff_end": 300, **fields}
    old = msgspec.msgpack.decode(encode_state(decode_state(released_state)))
    old |= {"format_version": 4, "claim_log_norm": 1.0, "records": {7: old_record}}
    record = decode_state(encode_state(decode_state(msgspec.msgpack.encode(old)))).records[7]
    assert record == decode_record(msgspec.msgpack.encode(old_record))
    assert (len(record.strike_attempts), count_strikes(record, 100)) == (expected_count, 1)
    assert (get_state(record, 100), record.backoff_end) == (expected_state, 300)


def test_state_round_trips(released_state):
    data = encode_state(decode_state(released_state))
    assert encode_state(decode_state(data)) == data


def test_truncated_state_is_refused(released_state):
    with pytest.raises(ValueError, match="malformed"):
        decode_state(released_state[:-1])


def test_unknown_version_is_refused():
    with pytest.raises(ValueError, match="version 99"):
        decode_state(msgspec.msgpack.encode({"format_version": 99}))


def test_state_of_format_5_has_no_confirmed_violation(released_state):
    data = encode_state(decode_state(released_state))
    old = msgspec.msgpack.decode(data) | {"format_version": 5}
    del old["confirmed_violation_attempt"]
    assert encode_state(decode_state(msgspec.msgpack.encode(old))) == data
