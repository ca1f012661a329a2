"""Checks the reported records against each other, and against the messages on the network.

It keeps its own account of the run, and does not use the product's `LedgerState`.
"""

from collections import defaultdict
from collections.abc import Collection
from itertools import pairwise

from blake3 import blake3

from stagewise.protocol.base import Message
from stagewise.protocol.records import (
    Commit,
    Enrolment,
    Epoch,
    Eviction,
    Record,
    Refusal,
    StepRoutes,
    WorkerIdentity,
)
from stagewise.protocol.trusted import Prepared
from stagewise.protocol.worker import Admission, Forward, Tensors
from stagewise.testing.simulator.world import ViolationError
from stagewise.verifier.attempt.work_items import DIGEST_SIZE


class HistoryChecker:
    """Each method raises `ViolationError` at the first violation."""

    def __init__(self, attacker_names: Collection[str]) -> None:
        self.records: list[Record] = []
        self.attempts: list[Commit | Refusal] = []
        self.commits: list[Commit] = []
        self.epoch = 0
        self.leader: str | None = None
        self.workers: dict[int, WorkerIdentity] = {}
        self.eviction_attempts: dict[str, int] = {}
        """By worker name, the number of the first attempt that ends after the eviction."""
        self._attacker_names = attacker_names
        self._retry_queue: list[int] = []
        self._next_sample_id = 0
        self._digest_senders: defaultdict[bytes, set[str]] = defaultdict(set)
        self._prepared: list[tuple[str, Prepared]] = []

    def add_record(self, record: Record) -> bool:
        """Check a reported record. Return False if it was reported before."""
        if record in self.records:
            return False
        self.records.append(record)
        match record:
            case Commit() | Refusal():
                self._add_attempt(record)
            case Epoch():
                if record.epoch <= self.epoch:
                    raise ViolationError("P6", f"{record} follows epoch {self.epoch}")
                self.epoch, self.leader = record.epoch, record.coordinator
            case Enrolment():
                for worker in record.workers:
                    self._add_worker(worker)
            case Eviction():
                for conviction in record.convictions:
                    name = self.workers[conviction.worker_id].name
                    if name not in self._attacker_names and conviction.evidence.check != "operator":
                        raise ViolationError("P5", f"honest {name} is evicted: {conviction}")
                    self.eviction_attempts.setdefault(name, len(self.attempts))
        return True

    def add_message(self, source: str, destination: str, message: Message) -> None:
        """Check a message as it is sent."""
        match message:
            case Tensors():
                for payload in message.payloads:
                    self._digest_senders[blake3(payload).digest(DIGEST_SIZE)].add(source)
            case Prepared():
                self._prepared.append((source, message))
            case Forward() if destination in self.eviction_attempts:
                if message.attempt.number > self.eviction_attempts[destination]:
                    raise ViolationError(
                        "P3", f"evicted {destination} gets a task in {message.attempt}"
                    )
            case Admission() if message.eviction and destination not in self.eviction_attempts:
                raise ViolationError(
                    "P3", f"{destination} hears of an eviction that is not confirmed"
                )

    def take_samples(self, commit: Commit) -> list[int]:
        """Advance the data cursor, and return the samples that `commit` claims to apply."""
        retried = self._retry_queue[: commit.planned_count]
        fresh_end = self._next_sample_id + commit.planned_count - len(retried)
        planned = [*retried, *range(self._next_sample_id, fresh_end)]
        self._retry_queue = [*self._retry_queue[len(retried) :], *sorted(commit.requeued)]
        self._next_sample_id = fresh_end
        excluded = {*commit.requeued, *commit.dropped}
        return [sample_id for sample_id in planned if sample_id not in excluded]

    def check_routes(self, commit: Commit, routes: StepRoutes, sample_ids: list[int]) -> None:
        """Check that each sample has an unbroken chain of tensors from its listed workers."""
        if routes.attempt != commit.attempt or sorted(routes.hops) != sorted(sample_ids):
            raise ViolationError("P1", f"{commit.attempt} has routes for other samples")
        for sample_id, hops in routes.hops.items():
            location = f"sample {sample_id} of {commit.attempt}"
            for hop, successor in pairwise(hops):
                sent = (hop.output_digest, hop.output_gradient_digest)
                if sent != (successor.input_digest, successor.input_gradient_digest):
                    raise ViolationError("P1", f"the chain of digests of {location} is broken")
            for hop, stage in zip(hops, commit.stages, strict=True):
                names = {self.workers[worker_id].name for worker_id in hop.workers}
                digests = (hop.output_digest, hop.input_gradient_digest)
                if not all(names & self._digest_senders[digest] for digest in digests):
                    raise ViolationError("P3", f"{location} uses bytes of a worker outside {names}")
                if not set(hop.workers) <= set(stage.contributors):
                    raise ViolationError("P3", f"{location} hides one of {names} from the ledger")

    def _add_worker(self, worker: WorkerIdentity) -> None:
        for other in self.workers.values():
            if worker.worker_id == other.worker_id or worker.name == other.name:
                raise ViolationError("P3", f"{worker} reuses the ID or the invitation of {other}")
        self.workers[worker.worker_id] = worker

    def _add_attempt(self, record: Commit | Refusal) -> None:
        attempt = record.attempt
        if attempt.epoch != self.epoch:
            raise ViolationError(
                "P6", f"a stale leader reports a {type(record).__name__} in epoch {self.epoch}"
            )
        if (attempt.number, attempt.step) != (len(self.attempts), len(self.commits)):
            raise ViolationError(
                "P2",
                f"{attempt} is reported after {len(self.attempts)} attempts and "
                f"{len(self.commits)} commits",
            )
        self.attempts.append(record)
        if isinstance(record, Commit):
            self.commits.append(record)
            self._check_commit(record)

    def _check_commit(self, commit: Commit) -> None:
        for stage_index, stage in enumerate(commit.stages):
            location = f"stage {stage_index} of {commit.attempt}"
            if not any(
                source in stage.holders and reply.stage == stage for source, reply in self._prepared
            ):
                raise ViolationError("P6", f"no verifier prepared {location}")
            for worker_id in stage.contributors:
                if (name := self.workers[worker_id].name) in self.eviction_attempts:
                    raise ViolationError("P3", f"evicted {name} contributes to {location}")
