"""Opens the disputes about a sealed cohort, and applies their outcome to its verdicts."""

import random
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Mapping

import numpy as np

from stagewise.verification.context import AttemptContext
from stagewise.verification.disputes import Dispute, DisputeLog, Ruling
from stagewise.verification.fences import Statistics
from stagewise.verification.judge import DirectionJudge
from stagewise.verification.observation import Observation
from stagewise.verification.ranks import Cohort, create_cohort
from stagewise.verification.suspicion import (
    LAST_STAGE_SUSPICION_THRESHOLD,
    SUSPICION_THRESHOLD,
    Doubts,
)

DoubtFinder = Callable[[np.ndarray, Cohort, Statistics | None], Doubts]
"""Takes the features, the cohort and the baseline."""


class DirectionReview:
    """The second opinions on the results that `judge` has sealed."""

    def __init__(
        self,
        judge: DirectionJudge,
        secret: bytes,
        find_doubts: DoubtFinder | None,
        *,
        is_forward: bool,
    ) -> None:
        self.disputes = DisputeLog(judge.result_name, judge.state.disputes)
        self._judge = judge
        self._secret = secret
        self._find_doubts = find_doubts
        self._is_forward = is_forward

    def open_disputes(
        self,
        untainted: Container[int],
        is_excluded: Callable[[Observation], bool],
        capacities: Mapping[int, float],
        context: AttemptContext,
    ) -> list[Dispute]:
        """Return the disputes about the last cohort's flagged and `untainted` results."""
        judge, sealed = self._judge, self._judge.sealed
        results = [item for item in sealed.passed if item.microbatch in untainted] + sealed.flagged
        results = [item for item in results if not is_excluded(item)]
        doubts, threshold = Doubts([], np.zeros(len(results)), []), SUSPICION_THRESHOLD
        if results and self._find_doubts is not None:
            cohort = create_cohort([item.worker_id for item in results])
            doubts = self._find_doubts(judge.stack_scalars(results), cohort, judge.state.statistics)
            if judge.has_weight_jump:  # Nothing says what is plausible for these weights.
                doubts.implausible_worker_ids.clear()
            threshold = LAST_STAGE_SUSPICION_THRESHOLD
        provisional = [item for item in results if item in sealed.provisional]
        doubts.worker_ids.extend(item.worker_id for item in (*sealed.flagged, *provisional))
        flagged, shares = set(sealed.flagged), defaultdict(list)
        # Equal priorities keep the secret order of the cohort.
        for _, item in sorted(
            zip(doubts.priorities.tolist(), results, strict=True),
            key=lambda pair: (pair[1] not in sealed.provisional, pair[1] not in flagged, -pair[0]),
        ):
            shares[item.worker_id].append(item.microbatch)
        seed = b"reviewers %d %d " % (context.attempt_number, self._is_forward) + self._secret
        disputes = self.disputes.open_disputes(
            shares,
            doubts,
            judge.drift.suspicions.take_suspects(shares, threshold),
            capacities,
            len(context.worker_ids),
            random.Random(seed),
            is_forward=self._is_forward,
        )
        provisional_counts = Counter(item.worker_id for item in provisional)
        for dispute in disputes:
            if dispute.worker_id in provisional_counts:
                dispute.require_quorum(provisional_counts[dispute.worker_id])
        return disputes

    def settle_dispute(self, dispute: Dispute, step: int) -> Ruling:
        """A flagged result that other workers reproduce is unusual data, and is no strike."""
        if dispute.is_cleared():
            self._judge.confirm_results(dispute.worker_id, dispute.opinions)
        elif not dispute.reviewer_ids:
            self._judge.defer_verdict(dispute.worker_id)
        return self.disputes.settle_dispute(dispute, step)
