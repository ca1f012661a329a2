"""Verifies one worker's share: the statistics of its upload, its claims, and their audits."""

import asyncio
import enum
from dataclasses import dataclass, replace

from stagewise.detection.audits.claims import Claim
from stagewise.detection.audits.disputes import MAX_ROUNDING_ERROR
from stagewise.detection.audits.sampling import count_norm_auditors
from stagewise.detection.eviction_policy import STRIKE_DECAY_ATTEMPTS
from stagewise.detection.hand_offs.observation import Flag
from stagewise.detection.uploads.declaration import InconsistentUploadError, SampledUpload
from stagewise.verifier.attempt.audit_cases import (
    MAX_GROUP_SIZE,
    AuditCase,
    GradientClaim,
    add_payload_claim,
    add_upload,
    copy_without_upload,
    create_audit_case,
)
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.challenge import (
    GroupClaim,
    challenge_upload,
    draw_challenge,
    select_upload_host,
    split_into_groups,
)
from stagewise.verifier.attempt.tasks import EncodedGradient, StageTasks
from stagewise.verifier.attempt.work_items import WorkItem

MAX_CHALLENGE_ATTEMPTS = 2
"""Peers release old weights. Once this many attempts have opened during a challenge, they audit
the payload without its answer."""
ATTEMPT_POLL_SECONDS = 0.05


class Verdict(enum.Enum):
    """What becomes of a share."""

    ACCEPT = enum.auto()
    REDO_UPLOAD = enum.auto()
    """Nothing speaks against its hand-offs, so a peer can supply the weight gradient."""
    REJECT = enum.auto()


@dataclass
class _Group:
    work_items: list[WorkItem]
    claim: GradientClaim
    case: AuditCase | None = None


class ShareAudit:
    """One upload, and all that is known about its correctness."""

    def __init__(
        self,
        tasks: StageTasks,
        auditors: Auditors,
        share: list[WorkItem],
        encoded: EncodedGradient,
        is_shadow: bool = False,
        is_complete: bool = True,
    ) -> None:
        self.share = share
        self.link = share[0].link
        self.encoded = encoded
        self._tasks = tasks
        self._auditors = auditors
        self._is_shadow = is_shadow
        self._is_complete = is_complete
        """False for a shadow share with a declined microbatch, which resets no strike count."""
        self._flag: Flag | None = None
        self._groups: list[_Group] = []
        self._routine_count = 0
        self._relies_on_audits = False
        """Whether the upload may have skipped its checksum."""
        self._is_sampled = False
        """Whether peers repeat the share as one group. Otherwise they audit doubtful groups."""

    @property
    def claim_log_norm(self) -> float:
        return self._groups[0].claim.log_norm

    @property
    def is_violation(self) -> bool:
        return self._flag is not None and self._flag.is_violation

    def list_cases(self) -> list[AuditCase]:
        return [group.case for group in self._groups if group.case is not None]

    def release_upload(self) -> None:
        """The cases refer to the payload too."""
        self.encoded = replace(self.encoded, payload=memoryview(b""))
        for group in self._groups:
            group.case = group.case and copy_without_upload(group.case)

    async def draw_case(self) -> AuditCase:
        """Return the case of a random group, which is audited from now on."""
        return await self._open_group_case(self._tasks.host.random.choice(self._groups))

    async def decide_verdict(self) -> Verdict:
        """A later call audits further if there has been a strike or a dispute since."""
        if not self._groups and not await self._collect_claims():
            return Verdict.REDO_UPLOAD
        results = await asyncio.gather(*map(self._audit_group, self._groups))
        names = {claim.result_name for claims in results for claim in claims}
        if names == {"weight gradient"}:
            return Verdict.REDO_UPLOAD
        is_repeated = all(map(_is_repeated, self.list_cases()))
        if not (names or is_repeated) and self._relies_on_audits:
            await self._inspect_upload(relies_on_audits=False)
        # A violation that no review repeats is its worker's fault, and a redo gives it a failure.
        if names or (self.is_violation and is_repeated):
            return Verdict.REJECT
        if self._needs_exact_repetition() and not is_repeated:
            return Verdict.REDO_UPLOAD
        if self._is_complete:
            self._tasks.pool.detector.confirm_share(self.link.worker_id, self._tasks.attempt)
        return Verdict.ACCEPT

    def _needs_exact_repetition(self) -> bool:
        """Reviewers can pass any difference off as rounding, so that excuses no likely forgery."""
        return self._flag is not None and (
            self.is_violation or self._flag.is_significant or self._has_recent_violation()
        )

    def _has_recent_violation(self) -> bool:
        detector = self._tasks.pool.detector
        number = detector.violation_attempts.get(self.link.worker_id)
        return number is not None and detector.attempt_number - number < STRIKE_DECAY_ATTEMPTS

    async def _collect_claims(self) -> bool:
        tasks, generator = self._tasks, self._tasks.host.random
        # A prefix has no checksum, and the codec's noise can hide a dropped microbatch from one.
        needs_audits = self.encoded.prefix_block_count or tasks.has_excluded_work(self.share)
        self._is_sampled = bool(
            needs_audits
            or tasks.inspector.needs_loss_audits()
            or tasks.pool.detector.count_extra_auditors(self.link.worker_id)
            or generator.random() < tasks.verification.audit_fraction
        )
        groups = [self.share]
        if not self._is_sampled:
            groups = split_into_groups(generator.sample(self.share, len(self.share)))
        record = tasks.pool.detector.get_record(self.link.worker_id)
        # A dispute without a quorum needs the checksum's verdict.
        is_doubted = (
            tasks.pool.detector.is_suspect(self.link.worker_id)
            or record.needs_shadow_share
            or record.needs_retest
            or self._has_recent_violation()
        )
        relies_on_audits = self._is_sampled and not is_doubted
        inspection = asyncio.create_task(self._inspect_upload(relies_on_audits))
        try:
            claims = await self._challenge_upload(groups, inspection)
            await inspection
        finally:
            inspection.cancel()
        self._routine_count = self._auditors.count_routine_auditors()
        for group, claim in claims:
            self._groups.append(_Group(group, claim._replace(is_violation=self.is_violation)))
        return bool(claims)

    async def _inspect_upload(self, relies_on_audits: bool) -> None:
        self._relies_on_audits = relies_on_audits
        self._flag = await self._tasks.inspect_upload(self.share, self.encoded, relies_on_audits)
        if self.is_violation:
            self._tasks.pool.detector.add_violation(self.link.worker_id)

    async def _challenge_upload(
        self, groups: list[list[WorkItem]], inspection: asyncio.Task[None]
    ) -> list[GroupClaim]:
        """Return no claims if the worker gives no consistent answer, or its payload is refuted."""
        tasks, inputs = self._tasks, [work.input for work in self.share]
        try:
            upload = await select_upload_host(tasks, self.encoded).run_blocking(
                draw_challenge,
                tasks.codecs,
                inputs,
                self.encoded,
                tasks.host.random.getrandbits(128),
            )
            if self.encoded.prefix_block_count is not None:
                # On so slow an uplink, the answer would delay this strike and the next share.
                if not await self._audit_payload(upload):
                    return []
                return await challenge_upload(tasks, groups, upload) or []
            challenge = asyncio.create_task(challenge_upload(tasks, groups, upload))
            try:
                if not await self._wait_for_claims(challenge):
                    await inspection
                    if not await self._audit_payload(upload):
                        return []
                return await challenge or []
            finally:
                challenge.cancel()
                challenge.add_done_callback(lambda task: task.cancelled() or task.exception())
        except InconsistentUploadError as error:
            tasks.blame.add_strike(self.link.worker_id, "audit", str(error), self.share)
            return []

    async def _wait_for_claims(self, challenge: asyncio.Task[list[GroupClaim] | None]) -> bool:
        """Return whether the claims arrive within `MAX_CHALLENGE_ATTEMPTS`."""
        detector = self._tasks.pool.detector
        last_attempt_number = detector.attempt_number + MAX_CHALLENGE_ATTEMPTS
        # The weights of an admitted share stay until its attempt ends.
        timeout_seconds = ATTEMPT_POLL_SECONDS if self._is_shadow else None
        while not challenge.done() and detector.attempt_number < last_attempt_number:
            await asyncio.wait([challenge], timeout=timeout_seconds)
        return challenge.done() and challenge.result() is not None

    async def _audit_payload(self, upload: SampledUpload) -> bool:
        """Have peers supply the values of the challenge. Return whether the payload encodes them.

        The sample is the one that the worker has seen, so withholding its answer gains it nothing.
        Peers cannot compare a prefix with their whole gradient. It gets a second repetition for
        the whole blocks, which depend on the values of the first.
        """
        measurements = None
        for _ in range(2):
            case = await open_case(self._tasks, self.share, None)
            sample, claim = await select_upload_host(self._tasks, upload).run_blocking(
                upload.create_payload_claim, self.link.worker_id, measurements
            )
            added = add_payload_claim(case, sample, replace(claim, is_violation=self.is_violation))
            self._attach_upload(case)
            auditor_count = 1 if self._is_shadow else self._auditors.count_routine_auditors()
            unconfirmed = await self._auditors.find_unconfirmed(case, auditor_count)
            if unconfirmed or not case.reviews:
                return False
            if case.request.upload is not None:
                break
            reviews = (review.measurements for review in case.reviews.values())
            measurements = min(reviews, key=added.compute_deviation)[added.indices]
        return True

    def _attach_upload(self, case: AuditCase) -> None:
        if len(case.work_items) == len(self.share) and self.encoded.prefix_block_count is None:
            add_upload(case, self.encoded.payload)

    async def _audit_group(self, group: _Group) -> list[Claim]:
        detector = self._tasks.pool.detector
        worker_ids = {worker_id for work in group.work_items for worker_id in work.worker_ids}
        # A large input gradient dominates the honest uploads of all earlier stages.
        norm_count = max(
            count_norm_auditors(group.claim.log_norm, detector.state.claim_log_norm),
            count_norm_auditors(max(work.gradient_log_ratio for work in group.work_items), 0.0),
        )
        is_flagged = self._flag is not None or any(work.is_flagged for work in group.work_items)
        extra_count = max(map(detector.count_extra_auditors, worker_ids)) + norm_count + is_flagged
        auditor_count = self._routine_count + extra_count
        needs_audit = extra_count or self._is_sampled or group.case or len(worker_ids) > 1
        # Each refusal gives a stage without an honest worker another try at agreeing by chance.
        retry_count = self._routine_count + self._auditors.refusal_count
        auditor_count = max(auditor_count, min(retry_count, self._auditors.quorum.size))
        if self._auditors.suspects_collusion:
            # With the claimant, that is a quorum.
            auditor_count = max(auditor_count, self._auditors.quorum.size - 1)
        elif not needs_audit:
            return []
        if self._is_shadow:  # It is never committed, and a suspect gets one in every attempt.
            auditor_count = 1 + is_flagged
        case = await self._open_group_case(group)
        return await self._auditors.find_unconfirmed(case, auditor_count)

    async def _open_group_case(self, group: _Group) -> AuditCase:
        if group.case is None:
            group.case = await open_case(self._tasks, group.work_items, group.claim)
            self._attach_upload(group.case)
        # A claim on a weight gradient contains the rounding errors of the whole upload.
        group.case.gradient_work_items = self.share
        return group.case


def _is_repeated(case: AuditCase) -> bool:
    """Return whether one review is close to all claims. A lone worker has no reviews."""
    return not case.reviews or any(
        all(
            claim.compute_deviation(review.measurements) <= MAX_ROUNDING_ERROR
            for claim in case.claims
        )
        for review in case.reviews.values()
    )


async def open_case(
    tasks: StageTasks, group: list[WorkItem], gradient: GradientClaim | None
) -> AuditCase:
    for work in group:
        work.is_audited = True
    seed = tasks.host.random.getrandbits(63)
    return await tasks.hand_off_host.run_blocking(create_audit_case, tasks, group, gradient, seed)


async def audit_unused_results(
    tasks: StageTasks, auditors: Auditors, work_items: list[WorkItem]
) -> bool:
    """Audit a few of each worker's hand-offs that no upload covers. Return whether all are right.

    A dropped microbatch is audited at every stage, so a worker gains nothing from corruption that
    only a later stage flags. A flagged result gets its strike here, unless peers reproduce it.
    """
    groups: dict[tuple[int, ...], list[WorkItem]] = {}
    pending = [work for work in work_items if work.results and not work.is_audited]
    tasks.host.random.shuffle(pending)
    for work in sorted(pending, key=lambda work: not work.is_flagged):
        work.is_audited = True
        senders = tuple(result.worker_id for result in work.results.values())
        group = groups.setdefault(senders, [])
        # A tainted input can make the repetition of its whole group inconclusive.
        if len(group) < MAX_GROUP_SIZE and (
            work.is_flagged or not group or not group[0].is_flagged
        ):
            group.append(work)

    async def audit_group(group: list[WorkItem]) -> list[Claim]:
        case = await open_case(tasks, group, None)
        extra_count = 1 + (auditors.refusal_count > 0) if group[0].is_flagged else 0
        return await auditors.find_unconfirmed(case, 1 + extra_count)

    return not any(await asyncio.gather(*map(audit_group, groups.values())))
