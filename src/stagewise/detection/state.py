"""The durable state of one stage's detector, and its stored form."""

import math
from typing import Any

import msgspec
import numpy as np

from stagewise.detection.gross.limits import FeatureSamples
from stagewise.detection.hand_offs.baseline import Baseline, Moments, Statistics
from stagewise.detection.membership import Member
from stagewise.detection.worker_record import WorkerRecord, decode_record
from stagewise.protocol.records import Evidence

FORMAT_VERSION = 6
VERSION_3_THRESHOLD = 20.0
VERSION_3_STRIKE_SCORE = 4
"""The strike score that corresponds to `VERSION_3_THRESHOLD`."""
VERSION_3_COLUMNS = {11: [0, 1, 2, 4, 7, 8, 10], 8: [2, 3, 4, 5, 6, 7]}
"""By the stored feature count, the columns of each `Feature` or of each `LossFeature`."""


class DetectorState(msgspec.Struct):
    """What the ledger record of every attempt names."""

    format_version: int = FORMAT_VERSION
    baselines: tuple[Baseline, Baseline] = (Baseline(), Baseline())
    """Forward and backward."""
    records: dict[int, WorkerRecord] = {}
    """By worker ID. A worker without a failure has none."""
    members: list[Member] | None = msgspec.field(default=None, name="member_list")
    """None before the first commit. Version 4 has another type under the key `members`."""
    confirmed_violation_attempt: int | None = None
    """See `detection.uploads.escalation`. Version 5 lacks it."""
    feature_samples: dict[int, FeatureSamples] = {}
    """By `Direction`. They give the limits for gross hand-offs. Version 5 lacks them."""


class _Header(msgspec.Struct):
    format_version: int


class _Version4(msgspec.Struct):
    records: dict[int, msgspec.Raw]
    members: dict[int, int] | None = None
    """By worker ID, `Member.last_commit_count`. Their number is the highest attendance."""
    replaced_members: dict[int, int] = {}


class _Version3Scores(msgspec.Struct, array_like=True):
    workers: dict[int, tuple[list[float], list[int]]]
    """The score of each test, and the step at which it left zero."""
    evictions: dict[int, Evidence]


class _Version3Test(msgspec.Struct, array_like=True):
    scores: _Version3Scores


class _Version3Direction(msgspec.Struct, array_like=True):
    moments: Moments | None
    statistics: Statistics | None
    strikes: _Version3Test
    ranks: _Version3Test
    disputes: _Version3Scores
    weight_sample: np.ndarray | None


class _Version3Uploads(msgspec.Struct):
    evidence: _Version3Scores


class _Version3(msgspec.Struct):
    forward: _Version3Direction
    backward: _Version3Direction
    uploads: bytes


def encode_state(state: DetectorState) -> bytes:
    return msgspec.msgpack.encode(state, enc_hook=_encode_array)


def decode_state(data: bytes) -> DetectorState:
    try:
        version = msgspec.msgpack.decode(data, type=_Header).format_version
        if 4 <= version <= FORMAT_VERSION:
            state = msgspec.msgpack.decode(data, type=DetectorState, dec_hook=_decode_array)
            state.format_version = FORMAT_VERSION
            return _migrate_version_4(state, data) if version == 4 else state
        if version == 3:
            return _migrate_version_3(data)
    except msgspec.DecodeError as error:
        raise ValueError(f"the detector state is malformed: {error}") from error
    raise ValueError(f"the detector state has version {version}, expected 3 to {FORMAT_VERSION}")


def _migrate_version_4(state: DetectorState, data: bytes) -> DetectorState:
    old = msgspec.msgpack.decode(data, type=_Version4)
    records = {worker_id: decode_record(record) for worker_id, record in old.records.items()}
    if old.members is not None:
        entries = sorted((old.replaced_members | old.members).items())
        state.members = [
            Member(worker_id, min(count, len(old.members)), None, last_count)
            for count, (worker_id, last_count) in enumerate(entries, 1)
        ]
    return msgspec.structs.replace(state, records=records)


def _migrate_version_3(data: bytes) -> DetectorState:
    """Keep the baselines, the pending evictions, and a strike for each high score."""
    old = msgspec.msgpack.decode(data, type=_Version3, dec_hook=_decode_array)
    directions = (old.forward, old.backward)
    forward, backward = map(_migrate_baseline, directions)
    state = DetectorState(baselines=(forward, backward))
    strikes = [scores for item in directions for scores in (item.strikes.scores, item.disputes)]
    entries = [(key, *item) for scores in strikes for key, item in scores.workers.items()]
    for worker_id, values, steps in sorted(entries, key=lambda entry: max(entry[1])):
        score = VERSION_3_STRIKE_SCORE * min(max(values) / VERSION_3_THRESHOLD, 1)
        evidence = Evidence("violation", min(steps), max(steps), score, VERSION_3_STRIKE_SCORE, "")
        # Evidence is permanent, and honest workers have had scores below one strike.
        if score >= 1:
            state.records[worker_id] = WorkerRecord((max(steps),), evidence)
    # Honest workers have scores in the other tests too, so only their decisions carry over.
    others = [item.ranks.scores for item in directions]
    others.append(msgspec.msgpack.decode(old.uploads, type=_Version3Uploads).evidence)
    for scores in (*strikes, *others):
        for worker_id, evidence in scores.evictions.items():
            score = max(evidence.score, math.nextafter(evidence.threshold, math.inf))
            evidence = msgspec.structs.replace(evidence, score=score)
            state.records[worker_id] = WorkerRecord((evidence.last_step,), evidence)
    return state


def _migrate_baseline(old: _Version3Direction) -> Baseline:
    if (statistics := old.statistics) is not None:
        columns = VERSION_3_COLUMNS[len(statistics.centers)]
        statistics = Statistics(statistics.centers[columns], statistics.spreads[columns])
    return Baseline(old.moments, statistics, old.weight_sample)


def _encode_array(array: np.ndarray) -> tuple[tuple[int, ...], bytes]:
    return array.shape, array.astype("<f4", casting="equiv", copy=False).tobytes()


def _decode_array(_: type, encoded: Any) -> np.ndarray:
    shape, data = encoded
    return np.frombuffer(data, "<f4").reshape(shape).copy()
