"""The harness's step loop: plan, flow, seal, evict, reduce, then commit or refuse.

    harness = Harness(config, Scenario())
    harness.add_attacks([parse_attack_spec("noise,count=48,start_step=20")])
    harness.run_steps(50)
    records = harness.get_worker_records()

Corruption that the detector passes reaches the weights, as it would in a cluster.
"""

import itertools
import math
from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import torch

from stagewise.config import RunConfig
from stagewise.model.reference import compute_validation_loss
from stagewise.protocol.records import Conviction
from stagewise.testing.attack import AttackSpec, place_attacks
from stagewise.testing.harness.hosting import StageCall, StageHost
from stagewise.testing.harness.report import RunTotals, WorkerRecord
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.harness.stage import DetectorFactory, HandOffs, SimulatedStage, Verdicts
from stagewise.testing.harness.workload import SampleKind, Workload

MAX_REDUCE_ROUNDS = 3
SPIKE_FACTOR = 30


class Harness:
    """One training run. `totals` accumulates its measurements."""

    def __init__(
        self,
        config: RunConfig,
        scenario: Scenario,
        create_detector: DetectorFactory,
        process_count: int = 1,
    ) -> None:
        self.config, self.scenario = config, scenario
        self.workload = Workload(config, scenario)
        self.totals = RunTotals()
        self._stage_indices = range(config.model.stage_count)
        stages = [
            SimulatedStage(config, scenario, index, create_detector)
            for index in self._stage_indices
        ]
        self._host = StageHost(stages, process_count)
        self._retry_counts: dict[int, int] = {}
        """By ID, the samples that are queued again."""
        self._next_sample_id = 0
        self._evicted_ids: set[int] = set()

    def add_attacks(self, specs: Sequence[AttackSpec]) -> None:
        """Place the attackers as `stagewise local` does."""
        placed = place_attacks(
            specs,
            self.config.model.stage_count,
            self.scenario.workers_per_stage,
            self.config.training.seed,
        )
        self._host.run_calls(
            [
                (stage_index, SimulatedStage.add_attacker, (slot, spec))
                for (stage_index, slot), spec in placed.items()
            ]
        )

    def run_steps(self, step_count: int, max_refusal_count: int = 100) -> None:
        """Run until `step_count` steps are committed in total, or too many attempts are refused."""
        while self.totals.step_count < step_count and max_refusal_count > 0:
            max_refusal_count -= not self.run_attempt()

    def run_attempt(self) -> bool:
        """Run one attempt, and return whether it committed a step."""
        sample_ids = self._plan_samples()
        samples = self.workload.get_samples(sample_ids)
        self._call_stages(
            SimulatedStage.begin_attempt, self.totals.attempt_count, sample_ids, samples
        )
        self._flags: dict[int, int] = {}
        self._attacked: set[int] = set()
        admitted = self._run_flow(len(sample_ids))
        admitted, reports = self._run_reduce(admitted, len(sample_ids))
        self.totals.clean_route_count += len(sample_ids) - len(self._attacked)
        for check, ratio in self._call_stages(SimulatedStage.end_attempt, admitted):
            if ratio > self.totals.peak_evidence.get(check, 0.0):
                self.totals.peak_evidence[check] = ratio
        if reports:
            self._commit_step(sample_ids, admitted, reports)
        self.totals.attempt_count += 1
        return bool(reports)

    def get_worker_records(self) -> list[WorkerRecord]:
        return list(itertools.chain(*self._call_stages(SimulatedStage.get_worker_records)))

    def get_weights(self) -> list[torch.Tensor]:
        return [torch.tensor(flat) for flat in self._call_stages(SimulatedStage.get_weights)]

    def compute_validation_loss(self, sample_count: int = 1024) -> float:
        samples = self.workload.sampler.get_validation_samples(sample_count)
        return compute_validation_loss(self.config.model, self.get_weights(), samples)

    def close(self) -> None:
        self._host.close()

    def _plan_samples(self) -> list[int]:
        count = self.config.training.microbatch_count
        requeued = list(self._retry_counts)[:count]
        fresh = range(self._next_sample_id, self._next_sample_id + count - len(requeued))
        return [*requeued, *fresh]

    def _run_flow(self, microbatch_count: int) -> set[int]:
        """Return the admitted set.

        Observation trails the arithmetic by one hop, and the seal by two, so that three processes
        can work at once. A tensor that fails its gate therefore travels two more hops than in a
        cluster. It is tainted there, so the cohorts and the verdicts are the same.
        """
        hops = [(index, "forward") for index in self._stage_indices]
        hops += [(index, "backward") for index in reversed(self._stage_indices)]
        hand_offs = HandOffs(list(range(microbatch_count)), None, set())
        untainted = set(hand_offs.microbatches)
        convictions = {}
        for position in range(len(hops) + 2):
            calls: list[StageCall] = []
            if position >= 2:
                sealed_index, sealed_phase = hops[position - 2]
                seal = getattr(SimulatedStage, f"seal_{sealed_phase}")
                calls.append((sealed_index, seal, (untainted,)))
            if 1 <= position <= len(hops):
                calls.append((hops[position - 1][0], SimulatedStage.observe_results, ()))
            if position < len(hops):
                index, phase = hops[position]
                calls.append(
                    (index, getattr(SimulatedStage, f"run_{phase}"), (hand_offs, untainted))
                )
            results = self._host.run_calls(calls)
            hand_offs = results[-1]
            if position >= 2:
                untainted = self._record_verdicts(results[0], f"{sealed_phase}/{sealed_index}")
                convictions[sealed_index] = results[0].convictions
        return untainted - self._evict_workers(convictions)

    def _run_reduce(
        self, admitted: set[int], planned_count: int
    ) -> tuple[set[int], list[Verdicts]]:
        """Return the final admitted set, and the last round's reports unless it is a refusal."""
        for _ in range(MAX_REDUCE_ROUNDS):
            if len(admitted) < max(self.config.training.min_admitted_fraction * planned_count, 1):
                break
            reports = self._call_stages(SimulatedStage.reduce_gradients, admitted)
            remaining = set(admitted)
            for index, report in enumerate(reports):
                remaining &= self._record_verdicts(report, f"upload/{index}")
            remaining -= self._evict_workers(dict(enumerate(r.convictions for r in reports)))
            if remaining == admitted:
                is_finite = math.isfinite(sum(report.squared_norm for report in reports))
                return admitted, reports if is_finite else []
            admitted = remaining
        return admitted, []

    def _record_verdicts(self, verdicts: Verdicts, location: str) -> set[int]:
        self._attacked |= verdicts.attacked
        for microbatch, worker_id in verdicts.flags.items():
            if microbatch not in self._flags and microbatch not in self._attacked:
                self.totals.false_flags[location] += 1
            self._flags.setdefault(microbatch, worker_id)
        return verdicts.passed

    def _evict_workers(self, convictions: dict[int, list[Conviction]]) -> set[int]:
        """Apply the convictions of each stage, and return the microbatches that they touched."""
        convictions = {index: items for index, items in convictions.items() if items}
        self._evicted_ids.update(item.worker_id for items in convictions.values() for item in items)
        self.totals.eviction_count = len(self._evicted_ids)
        calls: list[StageCall] = [
            (index, SimulatedStage.evict_workers, (items,)) for index, items in convictions.items()
        ]
        return set().union(*self._host.run_calls(calls))

    def _commit_step(
        self, sample_ids: list[int], admitted: set[int], reports: list[Verdicts]
    ) -> None:
        norm = math.sqrt(sum(report.squared_norm for report in reports)) / len(admitted)
        self._call_stages(SimulatedStage.commit_step, admitted, norm, self._get_step_config())
        self.totals.losses.append(reports[-1].loss_sum / len(admitted))
        self.totals.step_count += 1
        self._next_sample_id = max(self._next_sample_id, max(sample_ids) + 1)
        kinds = [SampleKind(kind).name.lower() for kind in self.workload.get_kinds(sample_ids)]
        for microbatch, sample_id in enumerate(sample_ids):
            retry_count = self._retry_counts.pop(sample_id, 0)
            retry_count += (
                microbatch in self._flags and self._flags[microbatch] not in self._evicted_ids
            )
            if microbatch in admitted:
                self.totals.committed_by_kind[kinds[microbatch]] += 1
            elif retry_count > self.config.training.max_sample_retries:
                self.totals.dropped_by_kind[kinds[microbatch]] += 1
            else:
                self._retry_counts[sample_id] = retry_count

    def _get_step_config(self) -> RunConfig:
        """Return the run configuration, with a raised learning rate if this step is a spike."""
        interval, optimizer = self.scenario.spike_interval, self.config.optimizer
        if not interval or (self.totals.step_count + 1) % interval:
            return self.config
        optimizer = msgspec.structs.replace(
            optimizer,
            learning_rate=SPIKE_FACTOR * optimizer.learning_rate,
            warmup_steps=0,
            final_learning_rate_fraction=1.0,
        )
        return msgspec.structs.replace(self.config, optimizer=optimizer)

    def _call_stages(self, method: Callable[..., Any], *arguments: Any) -> list[Any]:
        return self._host.run_calls([(index, method, arguments) for index in self._stage_indices])
