"""Ends a stall in which an outdated baseline makes violations of honest results.

A refused attempt changes neither the weights nor the baseline, so its repetition has the same
violations. Two checks together refute the baseline. The upload checksum holds for any honest
result, and stops a stage of gross attackers. A quorum's audit stops a minority that forges it.
The checksum still holds if all its terms are scaled, so the gain is checked too.
"""

import msgspec
import numpy as np
import torch

from stagewise.codecs.tokens import decode_tokens
from stagewise.detection.hand_offs.baseline import widen_spreads
from stagewise.detection.hand_offs.jacobian import (
    collect_embedding_gradients,
    has_unit_slope,
    measure_token_slopes,
)
from stagewise.detection.hand_offs.observation import Observation
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.share_audit import open_case
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.tasks import EncodedGradient, StageTasks
from stagewise.verifier.attempt.work_items import (
    WorkItem,
    list_observations,
    select_confirmed_operands,
)

MAX_REPETITION_COUNT = 16
"""Only a small model's slope is so noisy that it needs more than one."""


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
        if probe := await _confirm_violation(tasks, auditors, source, direction):
            assert probe.features is not None
            forward, backward = tasks.pool.detector.state.baselines
            baseline = forward if is_forward else backward
            if baseline.statistics is None:  # Theory has supplied them so far.
                statistics = tasks.inspector.select_statistics([probe], is_forward)[0]
                baseline = msgspec.structs.replace(baseline, statistics=statistics)
            widened = widen_spreads(baseline, probe.features)
            baselines = (widened, backward) if is_forward else (forward, widened)
            tasks.pool.detector.state.baselines, is_widened = baselines, True
    return is_widened


def list_violations(shares: Shares, direction: Direction) -> list[WorkItem]:
    return [
        work
        for work in shares.work_items.values()
        if (result := work.results.get(direction)) and result.flag and result.flag.is_violation
    ]


async def _confirm_violation(
    tasks: StageTasks, auditors: Auditors, source: WorkItem, direction: Direction
) -> Observation | None:
    """Return the observation of a repetition that is verified, and not merely scaled."""
    layout, is_forward, slopes = tasks.codecs.layout, direction is Direction.FORWARD, []
    for _ in range(MAX_REPETITION_COUNT):
        if (verified := await _repeat_and_verify(tasks, auditors, source, direction)) is None:
            return None
        probe = verified[0].results[direction].observation
        if not (
            probe
            and tasks.inspector.can_checksum_confirm([probe], is_forward)
            and tasks.inspector.find_flags([probe], is_forward)
        ):
            return None
        if not tasks.inspector.may_be_rescaled(probe, is_forward):
            return probe
        if not layout.is_first:
            return None
        slopes.append(await tasks.host.run_blocking(_measure_slopes, tasks, *verified))
        if (is_unscaled := has_unit_slope(slopes)) is not None:
            return probe if is_unscaled else None
    return None


async def _repeat_and_verify(
    tasks: StageTasks, auditors: Auditors, source: WorkItem, direction: Direction
) -> tuple[WorkItem, EncodedGradient] | None:
    """Repeat `source` on its worker. Return the results, if checksum and quorum confirm them."""
    link, layout = source.link, tasks.codecs.layout
    if link not in tasks.pool.list_live_links(tasks.replica_hash):
        return None
    work = source.copy_operands(link)
    if direction is Direction.FORWARD and not layout.is_last:
        # A dropped activation gets no output gradient. A random one covers every token.
        generator = torch.Generator().manual_seed(tasks.host.random.getrandbits(63))
        shape = 1, layout.model.sequence_length, layout.model.hidden_size
        [work.output_gradient] = tasks.codecs.hand_off.encode(
            torch.randn(shape, generator=generator)
        )
        work.confirmed_operands.add(Direction.BACKWARD)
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
    return work, encoded


def _measure_slopes(tasks: StageTasks, work: WorkItem, encoded: EncodedGradient) -> np.ndarray:
    [output_gradient] = tasks.codecs.hand_off.decode([work.output_gradient]).numpy()
    [token_ids], decoder = decode_tokens([work.input]), tasks.create_decoder(encoded)
    return measure_token_slopes(*collect_embedding_gradients(token_ids, output_gradient, decoder))
