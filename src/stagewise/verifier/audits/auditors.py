"""Who may review the claims of one attempt, how many must, and what follows from their votes."""

import asyncio
import enum
from collections.abc import Container, Sequence
from typing import Any

from stagewise.detection.auditor_count import compute_auditor_count
from stagewise.detection.quorum import MAX_SAFE_MEMBER_COUNT, SAFE_QUORUM_SIZE
from stagewise.detection.votes import Vote
from stagewise.detection.worker_states import MAX_STRIKE_COUNT
from stagewise.protocol.status import REPAIR_ADVICE
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.verifier.audits.balancer import AuditBalancer
from stagewise.verifier.audits.draw import draw_links, select_timely_links
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.selection import LAST_RESORT_DURATION_RATIO
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import Claim, Result

NO_CLAIMANT_ID = -1
"""Of a claim that only collects the digests of a quorum."""


class Need(enum.Enum):
    """How much a vote depends on further auditors, and thus which workers the draw includes."""

    OPTIONAL = enum.auto()
    """A quorum and a majority have been asked. Includes no worker that would lengthen the step."""
    REQUIRED = enum.auto()
    """Includes the prompt workers that are unverified or in backoff."""
    MAJORITY = enum.auto()
    """A quorum agrees, but is a minority of the live voters. Includes slow workers."""
    LAST_RESORT = enum.auto()
    """The vote is otherwise undecided. Includes slow workers and violators."""


class Auditors:
    """The state that the audits of one attempt share."""

    def __init__(self, tasks: StageTasks) -> None:
        self.tasks = tasks
        self._pool = tasks.pool
        self.quorum = tasks.pool.quorum
        """Fixed for the attempt, because later members do not get its weights."""
        self.audit_tasks: list[asyncio.Task[Any]] = []
        self.balancer = AuditBalancer(tasks)
        self.silent_ids: set[int] = set()
        """The workers that have left an audit unanswered. They are a last resort."""
        self._outvoted_ids: set[int] = set()
        """Their reviews no longer count, so that one dispute settles all of them."""
        self._forger_ids: set[int] = set()
        """The workers with a refuted hand-off. None of their claims is confirmed."""
        self.problem: str | None = None
        """Why a claim was not confirmed."""
        self.undecided_count = 0
        """The most voters that have left a dispute undecided."""

    @property
    def has_forgers(self) -> bool:
        return bool(self._forger_ids)

    def count_routine_auditors(self) -> int:
        """Attackers can keep honest workers out of the draw, by failures or by slow links."""
        candidate_count = max(0, len(self.list_preferred_links()) - 1)
        config = self._pool.config.verification
        return compute_auditor_count(config, self.quorum.size, candidate_count)

    def list_preferred_links(self) -> list[WorkerLink]:
        return self._list_tiers(Need.REQUIRED)[0]

    def is_rejected(self, claim: Claim) -> bool:
        """Return whether the claim needs no vote, because none could confirm it."""
        worker_id = claim.worker_id
        is_gross = isinstance(claim, Result) and claim.is_gross  # Its vote can still evict.
        is_forger = worker_id in self._forger_ids and not is_gross
        return is_forger or self._pool.detector.is_evicted(worker_id)

    def is_outvoted(self, worker_id: int) -> bool:
        return worker_id in self._outvoted_ids

    def needs_quorum(self, claim: Claim) -> bool:
        """Each worker thus has one try at auditors that all collude with it."""
        flag = claim.flag
        if flag and (flag.is_violation or flag.is_significant or isinstance(claim, Result)):
            return True
        return self._pool.is_suspect(claim.worker_id)

    def collect_excluded_ids(self) -> Container[int]:
        """Return the workers whose reviews do not count."""
        return self._outvoted_ids | self._pool.detector.collect_evicted_ids()

    def is_contradicted(self, claim: Claim, excluded_ids: Container[int]) -> bool:
        """Every claim with a disputed vote is, and this test takes a fraction of the time."""
        return any(
            review.digest != claim.digest and worker_id not in excluded_ids
            for worker_id, review in claim.reviews.items()
        )

    def create_vote(self, claim: Claim, auditor_count: int, excluded_ids: Container[int]) -> Vote:
        digests = {
            key: item.digest
            for key, item in claim.reviews.items()
            if key not in excluded_ids and self.quorum.is_voter(key)
        }
        if claim.worker_id != NO_CLAIMANT_ID:
            digests[claim.worker_id] = claim.digest
        max_count = max(auditor_count, self.quorum.size - 1)
        if self.needs_quorum(claim):
            auditor_count = max_count
        # A colluder that was caught must not help to confirm the next forgery.
        strike_counts = {key: self._pool.detector.count_strikes(key) for key in digests}
        auditor_count += sum(map(bool, strike_counts.values()))
        auditor_count = min(auditor_count, max_count)
        if auditor_count and claim.worker_id != NO_CLAIMANT_ID:
            auditor_count += not self.quorum.is_voter(claim.worker_id)
        # Unlike the violators, strikes survive a restart and a move.
        violator_ids = {
            key
            for key, count in strike_counts.items()
            if count >= MAX_STRIKE_COUNT or key in self._pool.violators
        }
        struck_ids = {key for key, count in strike_counts.items() if count}
        return Vote(
            claim.worker_id,
            digests,
            auditor_count,
            self.quorum,
            violator_ids,
            is_violation=claim.is_violation,
            has_own_repetition=claim.worker_id in claim.reviews,
            struck_ids=set(filter(self._pool.detector.has_recent_strike, struck_ids)),
        )

    def list_ineligible_ids(self, claim: Claim) -> set[int]:
        """Without a quorum, only a trusted worker reviews the claim of an untrusted one."""
        trusted_ids = self.quorum.trusted_ids
        needs_trust = trusted_ids and claim.worker_id not in trusted_ids
        return self._pool.links.keys() - trusted_ids if needs_trust else set()

    def draw_auditors(
        self, count: int, microbatch_count: int, asked_ids: Container[int], need: Need
    ) -> list[WorkerLink]:
        """Draw up to `count` further workers, from the first tier that has any."""
        for tier in self._list_tiers(need):
            if links := [link for link in tier if link.worker_id not in asked_ids]:
                cost = self.tasks.estimate_audit_cost(microbatch_count)
                return draw_links(links, cost, count, self.tasks.host.random)
        return []

    def can_replace_auditors(self, vote: Vote) -> bool:
        """Return whether the claimant and any auditors of `vote` include an honest worker."""
        member_count = max(self.quorum.member_count, self.quorum.total_count)
        return member_count <= MAX_SAFE_MEMBER_COUNT and vote.auditor_count >= SAFE_QUORUM_SIZE - 1

    def find_link(self, worker_id: int) -> WorkerLink | None:
        links = self._list_tiers(Need.LAST_RESORT)[-1]
        return next((link for link in links if link.worker_id == worker_id), None)

    def record_dispute(self, claim: Claim) -> None:
        if not claim.is_disputed:
            self._pool.disputes.add_dispute(claim.worker_id, self.tasks.attempt.number)
        claim.is_disputed = True

    def conclude_vote(self, claim: Claim, name: str, vote: Vote) -> None:
        """Set the verdict of the claim on the result `name`, and give the strikes."""
        is_confirmed, outvoted_ids = vote.decide_claim()
        claim.is_confirmed = is_confirmed and claim.worker_id not in self._forger_ids
        for worker_id in sorted(outvoted_ids - {claim.worker_id}):
            detail = f"its repetition of a peer's {name} differed from that of a quorum of workers"
            origin = claim.reviews[worker_id].origin
            self._pool.strikes.add_strike(worker_id, origin, "review", detail)
            self._outvoted_ids.add(worker_id)
        if is_confirmed:
            if claim.is_disputed:
                self._pool.disputes.remove_dispute(claim.worker_id, self.tasks.attempt.number)
            claim.is_disputed = False
        elif claim.worker_id in outvoted_ids:
            detail = self.refute_claim(claim, name, "that of a quorum of workers")
            # Fewer opponents have won only through a violation, which a neighbour can cause.
            opponent_count = sum(digest != claim.digest for digest in vote.digests.values())
            if opponent_count >= max(2, vote.majority_count):
                claim.refutation = detail
        elif vote.is_disputed:
            self.undecided_count = max(self.undecided_count, len(vote.digests))
            self.problem = (
                f"workers disagree on the {name} of worker {claim.worker_id}, and no quorum "
                f"decides it. {REPAIR_ADVICE}"
            )
        elif self.quorum.trusted_ids:
            self.problem = (
                f"the {name} of worker {claim.worker_id} is a violation or has no trusted "
                f"repetition, and no quorum decides it. {REPAIR_ADVICE}"
            )
        else:
            self.problem = self.quorum.describe_shortage(vote.digests, "answered")

    def refute_claim(self, claim: Claim, name: str, reference: str) -> str:
        """Return the detail of the strike."""
        detail = f"its {name} differed from {reference}"
        detail += f": {claim.flag.detail}" if claim.flag else ""
        self._pool.strikes.add_strike(claim.worker_id, claim.origin, "audit", detail)
        self._outvoted_ids.add(claim.worker_id)
        if isinstance(claim, Result):
            self._forger_ids.add(claim.worker_id)
        claim.is_confirmed, self.problem = False, f"worker {claim.worker_id} sent a wrong {name}"
        return detail

    async def wait_for_audits(self) -> None:
        """Cancelling this call cancels no audit."""
        for task in self.audit_tasks:
            if not task.done():
                await asyncio.wait([task])
            task.result()

    def cancel_audits(self) -> None:
        cancel_tasks(self.audit_tasks)

    def _list_tiers(self, need: Need) -> Sequence[list[WorkerLink]]:
        """Return the candidates of the draw, in order of preference."""
        pool, selector = self._pool, self._pool.selector
        links = pool.list_live_links(self.tasks.replica_hash)
        live = [link for link in links if self.quorum.is_voter(link.worker_id)]
        prompt = [
            link for link in pool.select_prompt_links(live) if link.worker_id not in self.silent_ids
        ]
        tiers = [selector.select_reliable_links(prompt), prompt]
        if need is Need.OPTIONAL:
            cost = self.tasks.estimate_audit_cost(pool.config.training.microbatch_count)
            tiers = [select_timely_links(tiers[0], cost, selector.compute_free_seconds())]
        if need in (Need.MAJORITY, Need.LAST_RESORT):
            usable = selector.select_prompt_links(
                live, pool.members.member_count, LAST_RESORT_DURATION_RATIO
            )
            tiers.append(usable + [link for link in live if link.is_overdue])
        if need is Need.MAJORITY:
            tiers.append(live)
        credible = [
            [link for link in tier if link.worker_id not in pool.violators] for tier in tiers
        ]
        # An attempt opens if a quorum is live, so the last tier omits no live voter.
        last_tiers = [*tiers[2:], live] if need is Need.LAST_RESORT else []
        return [
            [link for link in tier if link.worker_id not in self._outvoted_ids]
            for tier in credible + last_tiers
        ]
