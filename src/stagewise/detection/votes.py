"""Decides a claim from the digests that workers have returned for the same result. Pure.

Honest digests are equal on any operands. A quorum includes an honest worker, so the digest of a
quorum is right, and every other is wrong.

If more than a third of a stage are hostile, that no longer holds. Four rules then keep honest
workers from strikes. A minority of the live voters neither blames nor overrules anybody. A quorum
blames nobody if it has a rival. *Violators*, the workers whose own results the statistics reject,
do not count toward a quorum that blames. And a quorum in which all have a recent strike blames only
such workers, or a violation.
"""

from collections import defaultdict
from collections.abc import Container, Mapping, Set
from typing import NamedTuple

from stagewise.detection.quorum import Quorum

MIN_LEAD = 2
"""A closer dispute asks further workers if there are any, so that a rival quorum can show."""


class Decision(NamedTuple):
    """The result of a vote to which no further worker contributes."""

    is_confirmed: bool
    outvoted_ids: frozenset[int] = frozenset()

    @property
    def is_decided(self) -> bool:
        return self.is_confirmed or bool(self.outvoted_ids)


class Vote(NamedTuple):
    """The digests of one result so far."""

    claimant_id: int
    digests: Mapping[int, bytes]
    """By worker ID, including the claimant's. All others are those of voters."""
    auditor_count: int
    """This many peers confirm the claim if none contradicts it."""
    quorum: Quorum
    violator_ids: Container[int] = ()
    is_violation: bool = False
    """Whether the statistics reject the claimed result."""
    has_own_repetition: bool = False
    """Whether the claimant has computed the result a second time."""
    struck_ids: Set[int] = frozenset()
    """The workers with a recent strike."""

    @property
    def _is_repeated_on_trust(self) -> bool:
        """Whether the result was computed twice, at least once by a trusted worker."""
        is_repeated = len(self.digests) > 1 or self.has_own_repetition
        return is_repeated and not self.quorum.trusted_ids.isdisjoint(self.digests)

    @property
    def _live_count(self) -> int:
        """A member that has returned during the attempt and sent a review is live too.

        A claimant that is not live takes a probe, whose reviews are those of a majority without it.
        """
        if not (live_ids := self.quorum.live_ids):
            return 0
        returned_ids = self.digests.keys() - live_ids - {self.claimant_id}
        return len(live_ids) + sum(map(self.quorum.is_voter, returned_ids))

    @property
    def majority_count(self) -> int:
        return self._live_count // 2 + 1

    @property
    def is_disputed(self) -> bool:
        return len(set(self.digests.values())) > 1

    def count_missing_digests(self) -> int:
        """Return the fewest further workers, none of them a violator, that can end the vote."""
        if self.quorum.trusted_ids:
            return 0 if self.is_disputed or self._is_repeated_on_trust else 1
        if not self.is_disputed:
            auditor_ids = self.digests.keys() - {self.claimant_id}
            return self.auditor_count - sum(key not in self.violator_ids for key in auditor_ids)
        digest, count, rival_count = self._rank_credible_digests()
        return max(
            max(self.quorum.size, self.quorum.required_count, rival_count + MIN_LEAD) - count,
            self.majority_count - self._count_senders(digest),
        )

    def can_omit_slow_voters(self) -> bool:
        """Below a majority, every live voter is asked, or fast colluders would commit alone.

        Those that then stay silent prevent no confirmation by a quorum.
        """
        voter_count = sum(map(self.quorum.is_voter, self.digests))
        is_sufficient = self.quorum.trusted_ids or voter_count >= self.majority_count
        return bool(is_sufficient or self.is_disputed) and self.decide_claim().is_decided

    def decide_claim(self) -> Decision:
        quorum, digests = self.quorum, self.digests
        if quorum.trusted_ids:
            is_contested = self.is_disputed or self.is_violation
            return Decision(self._is_repeated_on_trust and not is_contested)
        if not self.is_disputed:
            return Decision(quorum.can_confirm(digests) or self.count_missing_digests() <= 0)
        claim = digests.get(self.claimant_id)
        supporter_ids = {key for key, item in digests.items() if item == claim}
        opponent_ids = digests.keys() - supporter_ids
        is_supported = quorum.count_votes(supporter_ids) >= max(quorum.size, quorum.required_count)
        digest, count, rival_count = self._rank_credible_digests()
        # In a stage of two, a violation replaces the second opponent.
        is_pair = quorum.member_count <= quorum.count_votes(digests) == len(digests) == 2
        bonus_count = self.is_violation and count == 1 and is_pair
        sender_count = self._count_senders(digest)
        # A violation also decides a tie. It never helps a minority.
        decides_tie = self.is_violation and 2 * sender_count == self._live_count
        has_majority = decides_tie or sender_count + bonus_count >= self.majority_count
        if has_majority and count + bonus_count >= quorum.size > rival_count:
            outvoted_ids = frozenset(key for key, item in digests.items() if item != digest)
            if digests.keys() - outvoted_ids <= self.struck_ids:
                outvoted_ids &= self.struck_ids | (supporter_ids if self.is_violation else set())
            return Decision(is_supported and digest == claim, outvoted_ids)
        majority_count = max(self.majority_count, len(opponent_ids) + 1)
        return Decision(is_supported and self._count_senders(claim) >= majority_count)

    def _count_senders(self, digest: bytes | None) -> int:
        """Return the number of voters that have sent `digest`, including the violators."""
        is_voter = self.quorum.is_voter
        return sum(item == digest and is_voter(key) for key, item in self.digests.items())

    def _rank_credible_digests(self) -> tuple[bytes | None, int, int]:
        """Return the digest with the most votes that can blame, its votes, and the next highest."""
        violation = self.digests.get(self.claimant_id) if self.is_violation else None
        senders = defaultdict[bytes | None, list[int]](list)
        for worker_id, item in self.digests.items():
            if worker_id not in self.violator_ids and item != violation:
                senders[item].append(worker_id)
        counts = [(key, self.quorum.count_votes(ids)) for key, ids in senders.items()]
        counts.sort(key=lambda item: -item[1])
        (digest, count), (_, rival_count), *_ = *counts, (None, 0), (None, 0)
        return digest, count, rival_count
