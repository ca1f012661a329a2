"""Ends a stall in which an outdated baseline makes violations of honest results.

A refused attempt changes neither the weights nor the baseline, so its repetition has the same
violations. Two checks together refute the baseline. The upload checksum holds for any honest
result, and stops a stage of gross attackers. A quorum's audit stops a minority that forges it.
"""

from collections.abc import Sequence

from stagewise.detection.hand_offs.baseline import widen_spreads
from stagewise.detection.hand_offs.observation import Observation
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.audits.audit import start_audit
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.audits.random_operands import draw_operands
from stagewise.verifier.upload_transfer import UploadTransfer
from stagewise.verifier.work_items import WorkItem, list_observations


async def widen_outdated_baselines(
    auditors: Auditors, inspection: Inspection, untainted: Sequence[WorkItem]
) -> bool:
    """Test one violation of each direction. Return whether a baseline was widened to pass it."""
    tasks, inspector, is_widened = auditors.tasks, inspection.inspector, False
    for direction in Direction:
        is_forward = direction is Direction.FORWARD
        results = {work: work.results.get(direction) for work in untainted}
        sources = [work for work, item in results.items() if item and item.is_violation]
        violations = list_observations(sources, direction)
        if not (violations and inspector.can_checksum_confirm(violations, is_forward)):
            continue
        source = tasks.host.random.choice(sources)
        probe = await _repeat_and_verify(auditors, inspection, source, direction)
        if (
            probe is not None
            and probe.features is not None
            and inspector.find_rescaling(probe, is_forward) is None
            and inspector.can_checksum_confirm([probe], is_forward)
            and inspector.find_flags([probe], is_forward)
        ):
            forward, backward = tasks.pool.detector.state.baselines
            widened = widen_spreads(forward if is_forward else backward, probe.features)
            baselines = (widened, backward) if is_forward else (forward, widened)
            tasks.pool.detector.state.baselines, is_widened = baselines, True
    return is_widened


async def _repeat_and_verify(
    auditors: Auditors, inspection: Inspection, source: WorkItem, direction: Direction
) -> Observation | None:
    """Repeat `source` on its worker. Return the new observation, if both checks confirm it."""
    tasks, link = auditors.tasks, source.link
    if link not in tasks.pool.list_live_links(tasks.replica_hash):
        return None
    share = [work := source.copy_operands(link)]
    if direction is Direction.FORWARD:  # A dropped activation has no output gradient.
        *_, work.output_gradient = await tasks.hand_off_host.run_blocking(
            draw_operands, tasks.codecs, tasks.host.random.getrandbits(63)
        )
    for key, request in zip(
        Direction, (tasks.request_forward, tasks.request_backward), strict=True
    ):
        if not (await request(share) and inspection.select_finite_results(key, share)):
            return None
        await inspection.inspect_results(key, share)
    codec = inspection.choose_gradient_codec(share, is_shared=False)
    upload = await tasks.request_upload(share, codec)
    if upload is None or upload.flag:
        return None
    if not await UploadTransfer(tasks, link, upload).fetch_payload():
        return None
    await inspection.inspect_upload(upload, is_repeated=False)
    await start_audit(auditors, share, auditors.quorum.size, upload)
    is_confirmed = work.is_confirmed and upload.is_confirmed and upload.flag is None
    return work.results[direction].observation if is_confirmed else None
