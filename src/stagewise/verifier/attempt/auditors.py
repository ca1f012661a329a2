"""Has peers repeat an audit case until its claims are confirmed or a dispute is settled.

Auditors are drawn in secret, after the claims are fixed. Silence means another draw, and in the
end no confirmation. A contradiction goes to a quorum, and then to every worker of the stage.
"""

import asyncio
import dataclasses
import statistics
from collections.abc import Iterable, Sequence, Set

import msgspec
import numpy as np

from stagewise.detection.audits.auditor_count import compute_auditor_count
from stagewise.detection.audits.claims import TOLERANCE, Claim
from stagewise.detection.audits.disputes import (
    DisputeOutcome,
    Review,
    does_review_confirm,
    evaluate_dispute,
    evaluate_own_repetition,
)
from stagewise.protocol.status import REPAIR_ADVICE
from stagewise.protocol.worker import PERTURBATION_SIGNS, Measurements
from stagewise.verifier.attempt.audit_cases import AuditCase
from stagewise.verifier.attempt.audit_requests import send_audit
from stagewise.verifier.attempt.claim_operands import (
    get_case_operands,
    get_claim_operands,
    list_claim_results,
    restrict_claim,
)
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, WorkerLink

MAX_WEIGHT_RATIO = 1.4
"""Of an auditor's weight to the mean. Workers control their links, and with them their weights."""
RESERVE_WEIGHT = 4
"""Workers without admitted work are drawn more often, but not always: they may be the colluders."""
MIN_AUDIT_SECONDS = 0.01
"""Shorter transfers count as equal."""
SLOWNESS_EXPONENT = 6
"""The slowest audit ends the attempt. See journal/attacks-on-goodput.md."""


class Auditors:
    """The audits of one attempt at one stage."""

    def __init__(self, tasks: StageTasks) -> None:
        self._tasks = tasks
        self._pool = tasks.pool
        self.quorum = tasks.pool.quorum
        """Fixed for the attempt, because later members do not get its weights."""
        self.suspects_collusion = False
        """Whether a dispute stayed undecided among so few workers that half can be hostile."""
        self.refusal_count = 0
        """The earlier tries of this step in which results failed here."""
        self.draw_count = 0
        """The auditors that were drawn so far."""
        self._refuted: set[tuple[int, str]] = set()
        """The worker and the result name of each claim that a quorum has refuted."""
        self._outvoted_ids: set[int] = set()
        self._dispute_locks: dict[int, asyncio.Lock] = {}
        self.credited_counts: dict[int, int] = {}
        """By worker ID, the microbatches that it has repeated with a right result."""
        self.problem: str | None = None
        """Why a claim was not confirmed, unless the work itself is not reproducible."""

    def count_routine_auditors(self) -> int:
        """Attackers can keep honest workers out of the draw, by failures or by shadow shares."""
        prompt = self._pool.select_prompt_links(
            self._pool.list_live_links(self._tasks.replica_hash)
        )
        worker_ids = self._select_trusted(
            link.worker_id for link in self._select_reliable_links(prompt)
        )
        return compute_auditor_count(self.quorum.size, max(0, len(worker_ids) - 1))

    async def find_unconfirmed(self, case: AuditCase, auditor_count: int) -> list[Claim]:
        """Return the claims that must not be used. A repeated call reuses the earlier reviews."""
        is_evicted = self._pool.detector.is_evicted
        case.reviews = {key: item for key, item in case.reviews.items() if not is_evicted(key)}
        if disputed := await self._collect_reviews(case, auditor_count):
            # One dispute settles the worker's other groups too.
            async with self._dispute_locks.setdefault(disputed[0].worker_id, asyncio.Lock()):
                unconfirmed = await self._settle_dispute(case, disputed)
            for claim in unconfirmed:
                for result in list_claim_results(case, claim):
                    result.is_refuted = True
        else:
            unconfirmed = [] if self._accept_reviews(case, auditor_count) else case.claims
        has_quorum = 1 + max(auditor_count, len(case.reviews)) >= self.quorum.size
        for claim in case.claims if has_quorum and not unconfirmed else ():
            for result in list_claim_results(case, claim):
                result.is_confirmed = True
        trusted_ids = self._select_trusted(case.reviews)
        is_sufficient = len(trusted_ids) >= min(auditor_count, self.quorum.size - 1)
        case.confirming_ids = trusted_ids if is_sufficient else set(case.reviews)
        return unconfirmed

    def discard_unproven_refutations(self) -> None:
        """A refutation that gave no strike must not replace a dispute on confirmed operands."""
        self._refuted = {item for item in self._refuted if self._pool.detector.is_suspect(item[0])}
        self._outvoted_ids.clear()

    async def test_reviewer(self, confirmed: AuditCase, link: WorkerLink) -> None:
        """Have `link` review a case of a committed step. No other worker can be blamed for it."""
        case = dataclasses.replace(
            confirmed, reviews={}, asked_ids=set(), declined_ids=set(), is_contradicted=False
        )
        await self.request_reviews(case, [link])
        if _find_contradicted(case):
            for claim, outcome in (await self._run_dispute(case)).items():
                self._blame_worker(case, claim, outcome, link.worker_id)

    async def _collect_reviews(self, case: AuditCase, auditor_count: int) -> list[Claim]:
        """Draw auditors until enough have answered. Return the claims that one contradicts."""
        while not (disputed := _find_contradicted(case)):
            missing_count = auditor_count - len(self._select_trusted(case.reviews))
            has_quorum = 1 + len(case.reviews) >= self.quorum.required_count
            excluded_ids: Set[int] = frozenset()
            if 1 + len(case.reviews) >= max(self.quorum.size, self.quorum.required_count):
                # The reviews of further suspects would add nothing.
                excluded_ids = self._pool.links.keys() - self._select_trusted(self._pool.links)
            is_last_resort = not has_quorum or self.refusal_count > 0
            if not (
                links := self._draw_auditors(case, missing_count, is_last_resort, excluded_ids)
            ):
                break
            await self.request_reviews(case, links)
        return disputed

    def _accept_reviews(self, case: AuditCase, auditor_count: int) -> bool:
        """Return whether the reviews, which all agree with the claims, are enough.

        A quorum includes an honest worker, even if all its members are suspects.
        """
        trusted_count, quorum = len(self._select_trusted(case.reviews)), self.quorum
        min_count = max(quorum.required_count, 0 if trusted_count else quorum.size)
        if trusted_count >= auditor_count or 1 + len(case.reviews) >= min_count:
            for worker_id in sorted(case.declined_ids):
                self._tasks.blame.add_failure(worker_id, *get_case_operands(case))
            return True
        if quorum.required_count == 1 and (case.reviews or not case.asked_ids):
            return True
        if trusted_count == len(case.reviews) and not case.declined_ids:
            self.problem = quorum.describe_shortage(1 + trusted_count, "answered")
        elif case.reviews or self._are_all_suspects(case.declined_ids):
            self.problem = f"too few workers without a strike answered the audits. {REPAIR_ADVICE}"
        return False

    async def add_auditors(self, cases: list[AuditCase], excluded_ids: Set[int]) -> set[int]:
        """Have a different further worker review each case. Return the IDs of those asked."""
        drawn: dict[int, tuple[AuditCase, list[WorkerLink]]] = {}
        for case in cases:
            if links := self._draw_auditors(case, 1, True, excluded_ids | drawn.keys()):
                drawn[links[0].worker_id] = case, links
        await asyncio.gather(*(self.request_reviews(*item) for item in drawn.values()))
        return set(drawn)

    async def request_reviews(
        self, case: AuditCase, links: list[WorkerLink], is_dispute: bool = False
    ) -> None:
        # The requests are sent before the first await, so that the next draw sees their load.
        replies = {link: self._send_audit(case, link, is_dispute) for link in links}
        for link, future in replies.items():
            if (rows := self._decode_rows(case, link, await future, is_dispute)) is not None:
                self._add_review(case, link.worker_id, rows)

    def _decode_rows(
        self, case: AuditCase, link: WorkerLink, reply: Measurements | None, is_dispute: bool
    ) -> np.ndarray | None:
        row_count = 1 + is_dispute * len(PERTURBATION_SIGNS)
        if reply is None:
            self._pool.record_missing_reply(link)
        elif self._tasks.check_sizes(
            link, [reply.payload], [4 * row_count * case.measurement_count]
        ):
            return np.frombuffer(reply.payload, "<f4").reshape(row_count, -1)
        return None

    def _send_audit(
        self, case: AuditCase, link: WorkerLink, is_dispute: bool
    ) -> asyncio.Future[Measurements | None]:
        request, row_count = case.request, 1 + is_dispute * len(PERTURBATION_SIGNS)
        if is_dispute:
            seed = self._tasks.host.random.getrandbits(63)
            request = msgspec.structs.replace(request, perturbation_seed=seed)
        self.draw_count += link.worker_id not in case.asked_ids
        case.asked_ids.add(link.worker_id)
        return send_audit(link, request, _compute_cost(case, row_count), self._tasks.codecs)

    def _add_review(self, case: AuditCase, worker_id: int, rows: np.ndarray) -> None:
        if not np.isfinite(rows).all():
            case.declined_ids.add(worker_id)
        elif (first := case.reviews.get(worker_id)) is not None:
            case.reviews[worker_id] = Review(first.measurements, rows)  # It cannot retract.
        else:
            review = case.reviews[worker_id] = Review(rows[0], rows[1:] if len(rows) > 1 else None)
            count = len(case.request.operands.inputs)
            if all(does_review_confirm(claim, review) for claim in case.claims):
                self.credited_counts[worker_id] = self.credited_counts.get(worker_id, 0) + count
            else:
                case.is_contradicted = True

    async def _settle_dispute(self, case: AuditCase, disputed: list[Claim]) -> list[Claim]:
        if all((claim.worker_id, claim.result_name) in self._refuted for claim in disputed):
            return disputed
        outcomes = await self._run_dispute(case)
        if len(case.reviews) == self.quorum.size - 1 and not self._find_violating_quorum(case):
            claims = [
                key for key, item in outcomes.items() if item.vote_count == 1 and not item.is_final
            ]
            outcomes |= await self._request_own_repetitions(case, claims)
        for claim, outcome in outcomes.items():
            self._apply_outcome(case, claim, outcome)
        return [claim for claim, outcome in outcomes.items() if not self._is_confirmed(outcome)]

    async def _run_dispute(self, case: AuditCase) -> dict[Claim, DisputeOutcome]:
        quorum = self.quorum.size
        first_auditors = [
            link
            for link in self._pool.list_live_links(case.request.replica_hash)
            if (review := case.reviews.get(link.worker_id)) and review.perturbed is None
        ]
        reviewers = first_auditors + self._draw_auditors(case, quorum + 1 - len(case.reviews))
        while True:
            outcomes = await self._poll_reviewers(case, reviewers, quorum)
            if all(map(self._is_decided, outcomes.values())):
                break
            if not (reviewers := self._draw_auditors(case, quorum, is_last_resort=True)):
                break
        return outcomes

    async def _request_own_repetitions(
        self, case: AuditCase, claims: list[Claim]
    ) -> dict[Claim, DisputeOutcome]:
        """Have the claimants complete the quorum of reviewers. Return the refuted claims."""
        refuted = {}
        for link in self._pool.list_live_links(case.request.replica_hash):
            own_claims = [claim for claim in claims if claim.worker_id == link.worker_id]
            if not own_claims or link.worker_id in case.asked_ids:
                continue
            reply = await self._send_audit(case, link, is_dispute=True)
            if (rows := self._decode_rows(case, link, reply, is_dispute=True)) is None:
                continue
            arguments = dict(case.reviews), Review(rows[0], rows[1:]), self.quorum.size
            for claim in own_claims:
                if outcome := await self._tasks.host.run_blocking(
                    evaluate_own_repetition, claim, *arguments
                ):
                    refuted[claim] = outcome
        return refuted

    async def _poll_reviewers(
        self, case: AuditCase, reviewers: list[WorkerLink], quorum: int
    ) -> dict[Claim, DisputeOutcome]:
        """Wait for the reviews, but not for the slowest workers once a quorum decides."""
        async with asyncio.TaskGroup() as group:
            requests = (self.request_reviews(case, [link], is_dispute=True) for link in reviewers)
            pending = [group.create_task(request) for request in requests]
            while True:
                pending = [task for task in pending if not task.done()]
                review_count = sum(item.perturbed is not None for item in case.reviews.values())
                if review_count >= quorum or not pending:
                    snapshot = dataclasses.replace(case, reviews=dict(case.reviews))
                    outcomes = await self._tasks.host.run_blocking(
                        _evaluate_claims, snapshot, *self._describe_voters(case)
                    )
                    if not pending or all(map(self._is_decided, outcomes.values())):
                        break
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for task in pending:
                task.cancel()
        return outcomes

    def _is_decided(self, outcome: DisputeOutcome) -> bool:
        """`verification.min_live_workers` can require more votes than end a dispute."""
        return outcome.is_final and outcome.is_confirmed == self._is_confirmed(outcome)

    def _is_confirmed(self, outcome: DisputeOutcome) -> bool:
        """Colluders can be a majority of the workers that answer, but not a quorum."""
        return outcome.is_confirmed and outcome.vote_count >= self.quorum.required_count

    def _describe_voters(self, case: AuditCase) -> tuple[int, set[int], bool]:
        """Return the last arguments of `evaluate_dispute`."""
        return self.quorum.size, self._find_violating_quorum(case), self.quorum.member_count <= 2

    def _find_violating_quorum(self, case: AuditCase) -> set[int]:
        """Return the voters that send violations, or none if they are no quorum.

        A review of `case` still counts after its worker has left, so its violations do too.
        """
        voter_ids = self._pool.links.keys() | case.reviews.keys()
        worker_ids = self._pool.detector.collect_violator_ids() & voter_ids
        return worker_ids if len(worker_ids) >= self.quorum.size else set()

    def _are_all_suspects(self, worker_ids: Iterable[int]) -> bool:
        """Suspects alone neither end the search for an auditor nor establish a divergence."""
        return all(map(self._pool.detector.is_suspect, worker_ids))

    def _select_trusted(self, worker_ids: Iterable[int]) -> set[int]:
        """Leave out the suspects, and the workers whose strike may only be deferred."""
        detector = self._pool.detector
        return {key for key in worker_ids if not detector.is_suspect(key)} - self._outvoted_ids

    def _blame_worker(
        self, case: AuditCase, claim: Claim, outcome: DisputeOutcome, worker_id: int
    ) -> None:
        blame = self._tasks.blame
        if worker_id in outcome.outvoted:
            is_claimant = worker_id == claim.worker_id
            subject = "its" if is_claimant else "its repetition of a peer's"
            detail = (
                f"{subject} {claim.result_name} had a relative error of "
                f"{outcome.outvoted[worker_id]:.2g} against a quorum of workers, and the tolerance "
                f"is {TOLERANCE:g}"
            )
            arguments = dict(case.reviews), *self._describe_voters(case)

            def is_outvoted(work_items: Sequence[WorkItem]) -> bool:
                part = restrict_claim(case, claim, work_items)
                return part is not None and worker_id in evaluate_dispute(part, *arguments).outvoted

            check = case.check if is_claimant else "review"
            blame.add_strike(
                worker_id, check, detail, *get_claim_operands(case, claim), is_outvoted
            )
            self._outvoted_ids.add(worker_id)
        elif worker_id in outcome.imprecise_ids:
            blame.add_failure(worker_id, *get_claim_operands(case, claim))

    def _apply_outcome(self, case: AuditCase, claim: Claim, outcome: DisputeOutcome) -> None:
        for worker_id in dict.fromkeys([*outcome.outvoted, *outcome.imprecise_ids]):
            self._blame_worker(case, claim, outcome, worker_id)
        if claim.worker_id in outcome.outvoted:
            self._refuted.add((claim.worker_id, claim.result_name))
            self.problem = f"worker {claim.worker_id} sent a wrong {claim.result_name}"
        elif not self._is_confirmed(outcome) and (
            outcome.is_reproducible or self._are_all_suspects(case.reviews)
        ):
            if 1 + len(case.reviews) - outcome.vote_count >= self.quorum.size:
                self._tasks.blame.add_failure(claim.worker_id, *get_claim_operands(case, claim))
            else:  # All that contradict the claim can be hostile.
                self._pool.detector.require_retest(claim.worker_id)
            self.suspects_collusion |= 1 + len(case.reviews) <= 2 * (self.quorum.size - 1)
            self.problem = (
                f"workers disagree on the {claim.result_name} of worker {claim.worker_id}, and no "
                f"quorum decides it. {REPAIR_ADVICE}"
            )

    def _draw_auditors(
        self,
        case: AuditCase,
        count: int,
        is_last_resort: bool = False,
        excluded_ids: Set[int] = frozenset(),
    ) -> list[WorkerLink]:
        """Draw up to `count` more peers. Slow or unreliable ones are asked only if needed."""
        if count <= 0:
            return []
        pool, excluded = self._pool, case.asked_ids | case.claimant_ids | excluded_ids
        live = pool.list_live_links(case.request.replica_hash)
        prompt = pool.select_prompt_links(live)
        tiers = [
            self._select_reliable_links(prompt),
            prompt,
            live,
        ]
        if self._are_all_suspects(case.reviews):
            # A tier that is no quorum with the claimant can consist of its allies.
            tiers = [tier for tier in tiers if tier is live or self._is_quorum(case, tier)]
        elif not is_last_resort:
            del tiers[1:]
        is_violation = any(claim.is_violation for claim in case.claims)
        if is_violation and (violator_ids := self._find_violating_quorum(case)):
            # Their contradictions keep the other workers in backoff.
            tiers.insert(0, [link for link in live if link.worker_id not in violator_ids])
        tiers = [[link for link in tier if link.worker_id not in excluded] for tier in tiers]
        candidates = next(filter(None, tiers), [])
        weights = self._weigh_auditors(candidates, _compute_cost(case, 1))
        generator = self._tasks.host.random
        return sorted(candidates, key=lambda link: generator.expovariate(weights[link]))[:count]

    def _select_reliable_links(self, links: list[WorkerLink]) -> list[WorkerLink]:
        """A neighbour can make honest workers need a retest, so that alone excludes no auditor."""
        reliable = set(self._pool.select_reliable_links(links))
        records = {link: self._pool.detector.get_record(link.worker_id) for link in links}
        return [
            link
            for link, record in records.items()
            if link in reliable or (record.needs_retest and not record.needs_shadow_share)
        ]

    def _is_quorum(self, case: AuditCase, links: list[WorkerLink]) -> bool:
        worker_ids = case.claimant_ids.union(link.worker_id for link in links)
        return len(worker_ids) >= self.quorum.required_count

    def _weigh_auditors(
        self, links: list[WorkerLink], cost: RequestCost
    ) -> dict[WorkerLink, float]:
        """Avoid workers that would answer late. Half of them, and a quorum, get full weight."""
        seconds = {
            link: MIN_AUDIT_SECONDS
            + link.compute_transfer_seconds(cost)
            + link.compute_backlog_seconds()
            + link.audit_delay_seconds
            for link in links
        }
        ascending = sorted(seconds.values()) or [0]
        reference = max([statistics.median(ascending), *ascending[: self.quorum.size - 1]])
        weights = {
            link: min(1, reference / seconds[link]) ** SLOWNESS_EXPONENT
            * (1 if link.worker_id in self._pool.selected else RESERVE_WEIGHT)
            for link in links
        }
        max_weight = _compute_max_weight(list(weights.values()))
        return {link: min(weight, max_weight) for link, weight in weights.items()}


def _compute_max_weight(weights: list[float]) -> float:
    """Return the limit that is `MAX_WEIGHT_RATIO` times the mean of the limited `weights`."""
    descending = sorted(weights, reverse=True)
    for limited_count, weight in enumerate(descending):
        limit = sum(descending[limited_count:]) / (len(weights) / MAX_WEIGHT_RATIO - limited_count)
        if weight <= limit:
            return limit
    return 0.0


def _compute_cost(case: AuditCase, row_count: int) -> RequestCost:
    sizes = case.request.get_payload_size(), 4 * row_count * case.measurement_count
    return RequestCost(RequestKind.AUDIT, *sizes, row_count * len(case.request.operands.inputs))


def _find_contradicted(case: AuditCase) -> list[Claim]:
    return [
        claim
        for claim in (case.claims if case.is_contradicted else ())
        if not all(does_review_confirm(claim, review) for review in case.reviews.values())
    ]


def _evaluate_claims(
    case: AuditCase, quorum: int, violator_ids: set[int], has_one_peer: bool
) -> dict[Claim, DisputeOutcome]:
    claims = _find_contradicted(case)
    return {
        claim: evaluate_dispute(claim, case.reviews, quorum, violator_ids, has_one_peer)
        for claim in claims
    }
