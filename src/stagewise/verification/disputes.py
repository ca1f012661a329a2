"""Settles suspicions with second opinions from other workers. The verifier repeats no work.

A dispute is about a few results that a worker has already returned. One random reviewer repeats
them. If it contradicts one, a few more results are repeated, and all other active workers vote on
each contradicted one. A dispute costs an honest worker nothing, so weak evidence opens one.

    for dispute in log.open_disputes(...):
        while requests := dispute.create_requests():
            for reviewer_id, microbatch in requests:
                dispute.add_opinion(reviewer_id, microbatch, opinion)
        ruling = log.settle_dispute(dispute, step)
"""

import math
import random
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from statistics import median_low
from typing import NamedTuple

import numpy as np

from stagewise.verification.evidence import EvidenceLog, EvidenceState
from stagewise.verification.opinions import Opinion
from stagewise.verification.suspicion import Doubts

THRESHOLD = 20.0
CHECKS = ("second opinions", "second opinions: gross")
PROBABILITIES = np.array([0.01, 1e-4])
"""For each check, the assumed probability that a quorum contradicts an honest result."""
STAKE = 0.35
MAX_ATTEMPT_EVIDENCE = np.array([7.0, np.inf])
"""Small errors of one attempt can have a common cause, so they take three attempts to evict."""
MAX_RESULT_COUNT = 3
"""The results that are repeated after a contradiction. Three gross ones evict."""
FOLLOW_UP_EXCESS = 0.6
"""Fewer than 1% of honest results reach this fraction of the tolerance."""
DOUBT_RESULT_COUNT = 2
DOUBT_CONFIRMATION_COUNT = 3
"""A doubted share may be grossly wrong, so one colluding reviewer must not clear it."""
MAX_DEFAULT_COUNT = 100
"""A loss spike can make honest losses implausible, and must not stop a lone worker for good."""
MIN_HOSTILE_COUNT = 10
NEAR_QUORUM_FRACTION = 0.8
"""With 30 workers, 9 votes exceed this fraction of the quorum."""
MAX_DROP_DEBT = 10.0
DROP_DEBT_REPAYMENT = 0.05
"""A small majority must not starve a worker. Each share that it drops adds 1 to the worker's
debt, and each committed step repays this much."""


def compute_quorum(active_count: int, enrolled_count: int) -> int:
    """Return a number of reviewers that includes an honest one.

    A third of the enrolled workers may be hostile. Workers that left stay enrolled, so beyond
    `MIN_HOSTILE_COUNT` the limit is two thirds of the active ones.
    """
    return 1 + min(math.ceil(enrolled_count / 3), max(MIN_HOSTILE_COUNT, 2 * active_count // 3))


@dataclass(eq=False)
class Dispute:
    """The second opinions on some results of one worker, in one direction of one attempt."""

    worker_id: int
    is_forward: bool
    share: list[int]
    """The worker's microbatches, in the order of repetition. A lost dispute drops them all."""
    result_count: int
    """How many are repeated if none is contradicted."""
    reviewer_ids: list[int]
    """The other active workers, in the order in which they are asked."""
    quorum: int
    required_confirmations: int
    """This many reviewers end the dispute about a result, if none contradicts it."""
    is_lost_by_default: bool
    """Whether the share is dropped if no reviewer delivers."""
    min_confirmations: int = 2
    """This many reviewers clear a result, or all of them if there are fewer."""
    opinions: dict[int, dict[int, Opinion | None]] = field(default_factory=dict)
    """By microbatch and reviewer. None if the reviewer did not deliver."""

    def require_quorum(self, added_result_count: int) -> None:
        """Repeat more results, and let only a quorum clear them: they are about to be committed."""
        self.result_count += added_result_count
        self.required_confirmations = self.min_confirmations = self.quorum

    def create_requests(self) -> list[tuple[int, int]]:
        """Return the next pairs of reviewer and microbatch, or none if the dispute is over."""
        is_contested = any(self.count_votes(microbatch)[0] for microbatch in self.opinions)
        requests = []
        for microbatch in self.share[: MAX_RESULT_COUNT if is_contested else self.result_count]:
            opinions = self.opinions.setdefault(microbatch, {})
            reviewers = [reviewer for reviewer in self.reviewer_ids if reviewer not in opinions]
            contradictions, confirmations = self.count_votes(microbatch)
            if not contradictions:
                reviewers = reviewers[: max(self.required_confirmations - confirmations, 0)]
            requests += [(reviewer, microbatch) for reviewer in reviewers]
        return requests

    def add_opinion(self, reviewer_id: int, microbatch: int, opinion: Opinion | None) -> None:
        self.opinions[microbatch][reviewer_id] = opinion

    def count_votes(self, microbatch: int) -> tuple[int, int]:
        """Return the number of reviewers that contradict the result, and that confirm it."""
        votes = [item.is_contradiction for item in self.opinions[microbatch].values() if item]
        return sum(votes), len(votes) - sum(votes)

    def is_cleared(self) -> bool:
        """Return whether each repeated result was confirmed: unanimously, or by a quorum."""
        required_count = max(min(self.min_confirmations, len(self.reviewer_ids)), 1)
        counts = map(self.count_votes, self.opinions)
        return all(
            in_favor >= (max(self.quorum, against + 1) if against else required_count)
            for against, in_favor in counts
        )


class Ruling(NamedTuple):
    """The effect of a dispute on the step."""

    dropped: list[int]
    needs_backoff: bool = False
    """Whether the worker should make room for another, so that a quorum can review it."""


class DisputeLog(EvidenceLog):
    """The disputes of one direction of a stage."""

    def __init__(self, result_name: str, state: EvidenceState) -> None:
        super().__init__([f"{result_name} {check}" for check in CHECKS], THRESHOLD, state)
        self._outvoted_ids: set[int] = set()
        """The reviewers that a vote has overruled."""
        self._follow_up_ids: set[int] = set()
        """The workers to dispute again: nearly contradicted, or newly overruled."""
        self._default_count = 0
        """The consecutive disputes about implausible losses that no quorum decided."""
        self._drop_debts: dict[int, tuple[float, int]] = {}
        """By worker, the debt and the step of its last increase."""

    def open_disputes(
        self,
        shares: Mapping[int, Sequence[int]],
        doubts: Doubts,
        suspect_ids: Collection[int],
        capacities: Mapping[int, float],
        enrolled_count: int,
        generator: random.Random,
        *,
        is_forward: bool,
    ) -> list[Dispute]:
        """Return a dispute for each worker that is doubted or suspected, or that has evidence.

        `shares` holds each worker's microbatches, the one to repeat first at the front.
        `capacities` has a positive entry for each active worker.
        """
        if shares and not doubts.implausible_worker_ids:
            self._default_count = 0
        # Fast colluders must not supply all the confirmations of a doubted share.
        typical = median_low(capacities.values() or [0.0])
        capped_capacities = {key: min(value, typical) for key, value in capacities.items()}
        disputes = []
        for worker_id, share in shares.items():
            result_count = self._choose_result_count(worker_id, doubts, suspect_ids)
            if result_count == 0:
                continue
            is_doubted = worker_id in doubts.worker_ids
            self._follow_up_ids.discard(worker_id)
            reviewer_ids = self._order_reviewers(
                worker_id, capped_capacities if is_doubted else capacities, generator
            )
            dispute = Dispute(
                worker_id,
                is_forward,
                share=list(share),
                result_count=result_count,
                reviewer_ids=reviewer_ids,
                quorum=compute_quorum(len(reviewer_ids) + 1, enrolled_count),
                required_confirmations=DOUBT_CONFIRMATION_COUNT if is_doubted else 1,
                is_lost_by_default=worker_id in doubts.implausible_worker_ids
                and enrolled_count > 1,
            )
            disputes.append(dispute)
        return disputes

    def settle_dispute(self, dispute: Dispute, step: int) -> Ruling:
        """Add the evidence of a finished dispute, and decide on the worker's share."""
        votes = [
            delivered
            for opinions in dispute.opinions.values()
            if (delivered := {key: item for key, item in opinions.items() if item})
        ]
        for opinions in votes:
            self._schedule_follow_ups(dispute, opinions)
        if votes:
            self._weigh_votes(dispute, [list(opinions.values()) for opinions in votes], step)
        counts = map(dispute.count_votes, dispute.opinions)
        majority = max((against for against, in_favor in counts if against > in_favor), default=0)
        if majority > NEAR_QUORUM_FRACTION * dispute.quorum:
            return Ruling(dispute.share, needs_backoff=majority < dispute.quorum)
        # A smaller majority can be hostile, so what it drops is limited.
        if dispute.is_lost_by_default and (majority or not votes):
            self._default_count += 1
            is_lost = self._default_count <= MAX_DEFAULT_COUNT
        else:
            is_lost = majority > 0 and self._add_drop_debt(dispute.worker_id, step)
        # Without a reviewer, the backoff brings back the workers that wait for a shadow share.
        return Ruling(dispute.share if is_lost else [], needs_backoff=is_lost and not votes)

    def forget_worker(self, worker_id: int) -> None:
        super().forget_worker(worker_id)
        self._outvoted_ids.discard(worker_id)
        self._follow_up_ids.discard(worker_id)
        self._drop_debts.pop(worker_id, None)

    def _choose_result_count(
        self, worker_id: int, doubts: Doubts, suspect_ids: Collection[int]
    ) -> int:
        """Return how many of the worker's results to repeat: 0 if it needs no dispute."""
        if worker_id in self.state.workers or worker_id in self._follow_up_ids:
            return MAX_RESULT_COUNT
        if worker_id in doubts.worker_ids:
            return DOUBT_RESULT_COUNT
        return 1 if worker_id in suspect_ids else 0

    def _add_drop_debt(self, worker_id: int, step: int) -> bool:
        """Return whether one more share of the worker may be dropped without a quorum."""
        debt, last_step = self._drop_debts.get(worker_id, (0.0, step))
        debt = max(debt - DROP_DEBT_REPAYMENT * (step - last_step), 0.0) + 1
        if debt <= MAX_DROP_DEBT:
            self._drop_debts[worker_id] = (debt, step)
        return debt <= MAX_DROP_DEBT

    def _weigh_votes(self, dispute: Dispute, votes: list[list[Opinion]], step: int) -> None:
        """`votes` holds the delivered opinions on each result."""
        log_e_values, detail = np.zeros(len(CHECKS)), ""
        for opinions in votes:
            contradictions = sorted(item for item in opinions if item.is_contradiction)
            counts = np.array([len(contradictions), sum(item.is_gross for item in opinions)])
            log_e_values += np.log(1 - STAKE + STAKE * (counts >= dispute.quorum) / PROBABILITIES)
            if len(contradictions) >= dispute.quorum:
                detail = (
                    f"{len(contradictions)} of {len(opinions)} workers that repeated a task"
                    f" contradicted the result: {contradictions[-dispute.quorum].detail}"
                )
        log_e_values = np.minimum(log_e_values, MAX_ATTEMPT_EVIDENCE)
        self.add_evidence([dispute.worker_id], log_e_values[None], step, lambda *_: detail)

    def _schedule_follow_ups(self, dispute: Dispute, opinions: dict[int, Opinion]) -> None:
        contradicting_ids = {key for key, item in opinions.items() if item.is_contradiction}
        if 2 * len(contradicting_ids) <= len(opinions):
            self._follow_up_ids |= contradicting_ids - self._outvoted_ids
            self._outvoted_ids |= contradicting_ids
        if median_low(item.excess for item in opinions.values()) > FOLLOW_UP_EXCESS:
            self._follow_up_ids.add(dispute.worker_id)

    def _order_reviewers(
        self, worker_id: int, capacities: Mapping[int, float], generator: random.Random
    ) -> list[int]:
        """Draw by capacity without replacement, but put distrusted workers last."""
        return sorted(
            (reviewer_id for reviewer_id in capacities if reviewer_id != worker_id),
            key=lambda reviewer_id: (
                reviewer_id in self._outvoted_ids or reviewer_id in self.state.workers,
                generator.expovariate(capacities[reviewer_id]),
            ),
        )
