"""Ends a stall in which an outdated baseline makes violations of honest results.

A refused attempt changes neither the weights nor the baseline, so its repetition has the same
violations. Two checks together refute the baseline. The upload checksum holds for any honest
result, and stops a stage of gross attackers. A quorum's audit stops a minority that forges it.
"""

from stagewise.detection.hand_offs.baseline import widen_spreads
from stagewise.detection.hand_offs.observation import Observation
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.share_audit import open_case
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.work_items import (
    WorkItem,
    list_observations,
    select_confirmed_operands,
)


async def widen_outdated_baselines(shares: Shares, auditors: Auditors) -> bool:
    """Test one violation of each direction. Return whether a baseline was widened to pass it."""
    tasks, is_widened = shares.tasks, False
    for direction in Direction:
        is_forward, work_items = direction is Direction.FORWARD, list_violations(shares, direction)
        violations = list_observations(work_items, direction)
        if not (violations and tasks.inspector.can_checksum_confirm(violations, is_forward)):
            continue
        if not (sources := select_confirmed_operands(work_items, direction)):
            continue
        source = tasks.host.random.choice(sources)
        probe = await _repeat_and_verify(tasks, auditors, source, direction)
        if (
            probe is not None
            and probe.features is not None
            and tasks.inspector.can_checksum_confirm([probe], is_forward)
            and tasks.inspector.find_flags([probe], is_forward)
        ):
            forward, backward = tasks.pool.detector.state.baselines
            widened = widen_spreads(forward if is_forward else backward, probe.features)
            baselines = (widened, backward) if is_forward else (forward, widened)
            tasks.pool.detector.state.baselines, is_widened = baselines, True
    return is_widened


def list_violations(shares: Shares, direction: Direction) -> list[WorkItem]:
    return [
        work
        for work in shares.work_items.values()
        if (result := work.results.get(direction)) and result.flag and result.flag.is_violation
    ]


async def _repeat_and_verify(
    tasks: StageTasks, auditors: Auditors, source: WorkItem, direction: Direction
) -> Observation | None:
    """Repeat `source` on its worker. Return the new observation, if both checks confirm it."""
    link = source.link
    if link not in tasks.pool.list_live_links(tasks.replica_hash):
        return None
    work = source.copy_operands(link)
    if direction is Direction.FORWARD:
        await tasks.assign_random_gradients([work])  # A dropped activation has none.
    if not (await tasks.request_forward([work]) and await tasks.request_backward([work])):
        return None
    codec = tasks.pool.capacity.choose_gradient_codec(link, is_early=False)
    encoded = await tasks.request_upload([work], codec)
    if encoded is None or await tasks.inspect_upload([work], encoded, relies_on_audits=False):
        return None
    case = await open_case(tasks, [work], None)
    if await auditors.find_unconfirmed(case, auditors.quorum.required_count):
        return None
    await tasks.inspect_results(Direction.FORWARD, [work])
    await tasks.inspect_results(Direction.BACKWARD, [work])
    observation = work.results[direction].observation
    is_forward = direction is Direction.FORWARD
    if observation is None or tasks.inspector.find_rescaling(observation, is_forward) is not None:
        return None
    return observation
