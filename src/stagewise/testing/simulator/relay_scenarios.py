"""Runs with relays: under the faults of `Simulation`, and under faults of the relays alone."""

import asyncio
import dataclasses
from unittest import mock

from msgspec.structs import replace

from stagewise.detection.detector import StageDetector
from stagewise.detection.worker_states import Event, Outcome
from stagewise.testing.simulator.faults import Heal
from stagewise.testing.simulator.machine import Machine
from stagewise.testing.simulator.scenario import Scenario
from stagewise.testing.simulator.simulation import Simulation
from stagewise.testing.simulator.world import ViolationError
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.replica_feed import ReplicaFeed

RELAY_FAULT_COUNT = 3
RELAY_LABELS = (
    *("BeginAttempt", "StorePayload", "LoadInspector", "CallWorker", "BeginRequest", "Audit"),
    *("Tensors", "WorkerReply", "FetchPayload", "PayloadContent", "Observe", "Prepare"),
    *("SendDelta", "FetchDelta", "WeightsDelta"),
)


class RelaySimulation(Simulation):
    """The stages have up to three relays each, and often some have none."""

    def draw_scenario(self) -> Scenario:
        scenario = super().draw_scenario()
        config, stage_count = scenario.config, scenario.config.model.stage_count
        indices = range(self.world.random.randint(1, 3 * stage_count))
        cluster = replace(config.cluster, relays=tuple(f"relay-{index}:1" for index in indices))
        return dataclasses.replace(scenario, config=replace(config, cluster=cluster))


class RelayLossSimulation(RelaySimulation):
    """A relay's fault may refuse the open attempts, and cost no worker a failure or a download."""

    def draw_scenario(self) -> Scenario:
        return dataclasses.replace(super().draw_scenario(), attacks={})

    async def run_episodes(self) -> None:
        apply_event, send_replica = StageDetector.apply_event, ReplicaFeed._send_replica

        def check_event(detector: StageDetector, worker_id: int, event: Event) -> bool:
            if event is not Outcome.PASS:
                self.world.loop.fail(ViolationError("P9", f"worker {worker_id} gets {event}"))
            return apply_event(detector, worker_id, event)

        async def check_download(feed: ReplicaFeed, link: WorkerLink, queue_time: float) -> bool:
            if link.last_admitted_attempt >= 0:
                detail = f"worker {link.worker_id} downloads the weights again"
                self.world.loop.fail(ViolationError("progress", detail))
            return await send_replica(feed, link, queue_time)

        self.world.outlier_factor = 1  # An outlier makes a worker late without any fault.
        self.start_machines()
        await self.require_commits(1)
        with (
            mock.patch.object(StageDetector, "apply_event", check_event),
            mock.patch.object(ReplicaFeed, "_send_replica", check_download),
        ):
            for _ in range(RELAY_FAULT_COUNT):
                await self._fail_one_relay()

    def cut_off_workers(self, relay: Machine) -> Heal:
        return self.injector.block_routes(
            [relay.name], [item.name for item in self.cluster.workers]
        )

    def cut_off_relays(self, relay: Machine) -> Heal:
        return self.injector.block_routes([relay.name], [item.name for item in self.cluster.relays])

    async def _fail_one_relay(self) -> None:
        generator, injector, timeline = self.world.random, self.injector, self.timeline
        await self._wait_for_progress(self._are_relays_used, "all relays are used", 200)
        await self.require_commits(2)
        faults = [
            *(injector.kill_process, injector.cut_power, injector.pause_process),
            *(injector.isolate_machine, injector.reset_connections),
            *(self.cut_off_workers, self.cut_off_relays),
        ]
        max_refusal_count = self._counts["Refusal"] + self._get_depth()
        victim = generator.choice(self.cluster.relays)
        heal = await self._inject_fault(generator.choice(faults), RELAY_LABELS, victim)
        if seconds := generator.choice([0, 0, 0.3, 1.5, 3.0]):
            await asyncio.sleep(seconds)
        else:
            await self.require_commits(2)
        heal()
        await self.require_commits(2)
        if self._counts["Refusal"] > max_refusal_count:
            detail = f"{victim.name} has cost more than the open attempts"
            raise ViolationError("progress", f"{detail}, by attempt {timeline.attempt_count}")

    def _are_relays_used(self) -> bool:
        stages = [stage for status in self.cluster.get_statuses() for stage in status.stages]
        return sum(stage.relay_count for stage in stages) == len(self.cluster.relays)
