"""Rebuilds the path of each committed microbatch from the workers' side.

It uses neither the routes nor the digests that the verifiers report. It compares the workers'
uploads with the bytes that `sums.py` has observed in the verifiers.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from stagewise.codecs.tokens import encode_inputs, encode_labels
from stagewise.protocol.records import Refusal
from stagewise.testing.history.events import (
    Digest,
    ResultSent,
    SummedUpload,
    UploadsSummed,
    compute_digest,
)
from stagewise.testing.history.history import History
from stagewise.testing.history.timeline import CommittedStep

MAX_SUM_ERROR = 1e-6
"""For `UploadsSummed.relative_error`: the rounding of a float32 sum."""
_EMPTY_DIGEST = compute_digest(b"")
_AUDITED_KINDS = ("forward", "backward", "upload")


class _Row(NamedTuple):
    """One microbatch of a forward or backward result."""

    input: Digest
    labels: Digest
    output: Digest


_StageRows = dict[tuple[str, int], list[_Row]]
"""By task kind and microbatch index."""


def check_samples(history: History) -> Iterator[str]:
    """No sample is committed twice, and none is skipped: a retry goes before any new sample."""
    refused_numbers = {item.attempt.number for item in history.records if isinstance(item, Refusal)}
    for steps in history.timeline.select_branches():
        next_sample_id = 0
        pending_versions: dict[int, int] = {}  # By sample ID, the version since which it is due.
        for version, commit in enumerate((step.commit for step in steps), start=1):
            attempt = commit.attempt
            planned = [sample_id for bounds in commit.sample_ranges for sample_id in range(*bounds)]
            fresh = range(next_sample_id, max(next_sample_id, max(planned) + 1))
            next_sample_id = fresh.stop
            pending_versions.update(dict.fromkeys(fresh, version))
            if duplicates := [key for key in planned if pending_versions.pop(key, None) is None]:
                yield f"{attempt} commits samples {duplicates} again"
            pending_versions.update(dict.fromkeys(commit.requeued.keys() & planned, version))
            concurrent_numbers = range(history.get_min_attempt_count(attempt), attempt.number)
            skipped = [key for key, due in pending_versions.items() if due <= commit.weight_version]
            if fresh and skipped and refused_numbers.isdisjoint(concurrent_numbers):
                yield f"{attempt} skips samples {skipped}"


def check_composition(history: History) -> Iterator[str]:
    """A commit holds only whole microbatches that honest results carried through every stage."""
    for step in history.timeline.all_steps:
        results = []
        for stage_index, stage in enumerate(step.commit.stages):
            names = set(map(history.names.get, stage.contributors))
            stage_results = _list_stage_results(history, step, stage_index)
            results.append([result for result in stage_results if result.node in names])
        yield from _check_paths(history, step, results)
        yield from _check_uploads(history, step, results)
        yield from _check_audits(history, step)


def find_auditors(history: History, step: CommittedStep, stage_index: int) -> dict[int, set[str]]:
    """Return, by committed microbatch, the eligible peers that confirmed both its hand-offs."""
    forward, backward = (
        _find_confirmations(history, step, stage_index, kind) for kind in ("forward", "backward")
    )
    return {index: forward[index] & backward[index] for index in step.samples}


def _list_stage_results(
    history: History, step: CommittedStep, stage_index: int
) -> list[ResultSent]:
    return [
        result
        for name in _list_eligible_names(history, step, stage_index)
        for result in history.results.get((step.commit.attempt, name), [])
    ]


def _get_sums(history: History, step: CommittedStep, stage_index: int) -> list[UploadsSummed]:
    owner = step.placements[stage_index].owner
    return history.sums.get((step.commit.attempt, stage_index, owner), [])


def _describe_claim(result: ResultSent) -> SummedUpload | None:
    if result.kind != "upload" or result.upload_format is None:
        return None
    return SummedUpload(result.microbatches, result.upload_format, *result.outputs)


def _find_confirmations(
    history: History, step: CommittedStep, stage_index: int, kind: str
) -> dict[int, set[str]]:
    """Return, by microbatch, the eligible peers whose audit had a contributor's digest."""
    results = _list_stage_results(history, step, stage_index)
    names_by_claim = defaultdict(set)
    for result in results:
        for claim in result.list_claims() if result.kind == "audit" else ():
            names_by_claim[claim].add(result.node)
    contributors = set(map(history.names.get, step.commit.stages[stage_index].contributors))
    summed = {item for event in _get_sums(history, step, stage_index) for item in event.uploads}
    auditors = defaultdict[int, set[str]](set)
    for result in results:
        if result.kind == kind and result.node in contributors:
            claims = itertools.cycle(result.list_claims())
            is_usable = kind != "upload" or _describe_claim(result) in summed
            for index in result.microbatches if is_usable else ():
                auditors[index] |= names_by_claim[next(claims)] - {result.node}
    return auditors


def check_honest_participation(history: History) -> Iterator[str]:
    """P6: up to a third of a stage's workers commit nothing alone, even if they agree."""
    timeline, verification = history.timeline, history.config.verification
    for step in timeline.all_steps if verification.min_live_workers == "auto" else ():
        for stage_index, stage in enumerate(step.commit.stages):
            eligible = _list_eligible_names(history, step, stage_index)
            attackers = history.attacks.keys() & eligible
            contributors = set(map(history.names.get, stage.contributors))
            if 3 * len(attackers) > len(eligible):
                continue
            attempt, auditors = step.commit.attempt, find_auditors(history, step, stage_index)
            if contributors.union(*auditors.values()) <= attackers:
                yield f"only attackers worked on stage {stage_index} of {attempt}"
            count = verification.auditor_count
            # One attacker more can be the worker and all auditors of a microbatch.
            if verification.audit_fraction < 1 or (count != "quorum" and len(attackers) > count):
                continue
            honest_indices = {
                index
                for name in filter(None, contributors - attackers)
                for result in history.results.get((attempt, name), [])
                for index in result.microbatches
            }
            for index, names in auditors.items():
                if names <= attackers and index not in honest_indices:
                    yield f"only attackers worked on microbatch {index} of {attempt}"


def _list_eligible_names(history: History, step: CommittedStep, stage_index: int) -> list[str]:
    return [
        worker.invitation_id
        for worker in history.timeline.identities[: step.enrolled_count]
        if worker.worker_id not in step.evicted_worker_ids
        and history.timeline.find_stage(worker.invitation_id, step.commit.attempt) == stage_index
    ]


def _check_audits(history: History, step: CommittedStep) -> Iterator[str]:
    verification, attempt = history.config.verification, step.commit.attempt
    if verification.audit_fraction == 1 and verification.min_worker_count > 1:
        for stage_index, kind in itertools.product(range(len(step.commit.stages)), _AUDITED_KINDS):
            auditors = _find_confirmations(history, step, stage_index, kind)
            for index in (index for index in step.samples if not auditors[index]):
                location = f"microbatch {index} of {attempt} at stage {stage_index}"
                yield f"no peer repeated {location}, with the digest of its {kind}"


def _check_paths(
    history: History, step: CommittedStep, results: Sequence[Sequence[ResultSent]]
) -> Iterator[str]:
    stages = [_index_honest_rows(history, stage_results) for stage_results in results]
    samples = history.get_samples(list(step.samples.values()))
    operands = encode_inputs(samples), encode_labels(samples, False), encode_labels(samples, True)
    for index, *payloads in zip(step.samples, *operands, strict=True):
        if (gap := _find_gap(stages, index, *map(compute_digest, payloads))) is not None:
            yield f"microbatch {index} of {step.commit.attempt} has no honest {gap}"


def _index_honest_rows(history: History, results: Sequence[ResultSent]) -> _StageRows:
    rows: _StageRows = defaultdict(list)
    for result in results:
        labels = result.labels or (_EMPTY_DIGEST,) * len(result.microbatches)
        columns = (result.microbatches, result.inputs, labels, result.outputs)
        wrong_indices = history.find_wrong_microbatches(result)
        for index, *digests in zip(*columns, strict=False):
            if index not in wrong_indices:
                rows[result.kind, index].append(_Row(*digests))
    return rows


def _find_gap(
    stages: Sequence[_StageRows], index: int, tokens: Digest, boundaries: Digest, labels: Digest
) -> str | None:
    """Follow the digests forward and back. A redone task gives a stage several rows."""
    digests = {tokens}
    for stage_index, stage in enumerate(stages):
        operands = labels if stage_index == len(stages) - 1 else boundaries
        rows = [
            row
            for row in stage["forward", index]
            if row.input in digests and row.labels == operands and row.output != _EMPTY_DIGEST
        ]
        if not rows:
            return f"forward pass at stage {stage_index}"
        digests = {row.output for row in rows}
    digests = {_EMPTY_DIGEST}
    for stage_index in reversed(range(len(stages))):
        digests = {
            row.output for row in stages[stage_index]["backward", index] if row.input in digests
        }
        if not digests:
            return f"backward pass at stage {stage_index}"
    return None


def _check_uploads(
    history: History, step: CommittedStep, results: Sequence[Sequence[ResultSent]]
) -> Iterator[str]:
    """The gradient is the sum of honest uploads that hold each committed microbatch once."""
    for stage_index, stage_results in enumerate(results):
        location = f"stage {stage_index} of {step.commit.attempt}"
        honest = {
            _describe_claim(result)
            for result in stage_results
            if not history.find_wrong_microbatches(result)
        }
        if not (sums := _get_sums(history, step, stage_index)):
            yield f"the owner of {location} summed no uploads"
        for event in sums:
            for upload in (item for item in event.uploads if item not in honest):
                yield f"{location} summed bytes that are no honest upload: {upload}"
            indices = sorted(index for upload in event.uploads for index in upload.microbatches)
            if indices != sorted(step.samples):
                yield f"{location} summed microbatches {indices}, not {sorted(step.samples)}"
            if event.relative_error > MAX_SUM_ERROR:
                error = event.relative_error
                yield f"the gradient of {location} differs from its uploads' sum by {error:.2g}"
