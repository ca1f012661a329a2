"""Decides the results that arrive after peers have taken over their task."""

from stagewise.detection.worker_states import Outcome
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Forward
from stagewise.verifier.audits.audit import run_separate_audit
from stagewise.verifier.audits.auditors import NO_CLAIMANT_ID
from stagewise.verifier.audits.gross_results import is_result_gross
from stagewise.verifier.tasks import LateReply
from stagewise.verifier.work_items import Result, Review


async def audit_late_reply(late: LateReply) -> None:
    """The digests that have confirmed the peers' results need no old weights on any worker.

    Until there are such digests, only one result is audited: the first gross one, if there is any.
    """
    tasks, link, originals = late.tasks, late.link, late.work_items
    copies = [work.copy_operands(link) for work in originals]
    if not await tasks.record_results(copies, late.request, late.origin, late.reply):
        return
    direction = Direction.FORWARD if isinstance(late.request, Forward) else Direction.BACKWARD
    gross = [work for work in copies if await is_result_gross(tasks, work, direction, tolerance=0)]
    disputed, unknown = [], []
    for original, work in zip(originals, copies, strict=True):
        if direction is Direction.BACKWARD:  # A review of it repeats the forward pass too.
            output = original.results.get(Direction.FORWARD)  # An early pass can precede it.
            reviews = dict(output.reviews if output else {})
            placeholder = Result(NO_CLAIMANT_ID, b"", late.origin, reviews=reviews)
            work.results[Direction.FORWARD] = placeholder
        result, reference = work.results[direction], original.results.get(direction)
        if reference is None or not reference.is_confirmed:
            unknown.append(work)
        elif reference.digest != result.digest:
            own_review = Review(reference.digest, reference.origin)
            result.reviews = reference.reviews | {reference.worker_id: own_review}
            result.true_payload = reference.payload
            disputed.append(work)
        else:
            result.is_confirmed = True
    disputed.sort(key=lambda work: work not in gross)
    unknown.sort(key=lambda work: work not in gross)
    await run_separate_audit(tasks, disputed or unknown[:1], None, 1)
    detector = tasks.pool.detector
    has_backoff = detector.get_record(link.worker_id).backoff_end > detector.attempt_number
    if has_backoff and any(work.results[direction].is_confirmed for work in gross):
        detector.apply_event(link.worker_id, Outcome.EXCUSE)
