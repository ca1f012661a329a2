"""Simulations of the removal of verifiers and of the rotation of credentials, during faults."""

import asyncio
import dataclasses
import logging

from msgspec.structs import replace

from stagewise.protocol.records import Commit, Epoch, Record
from stagewise.protocol.status import RemoveVerifiers
from stagewise.testing.simulator.disk import DiskImage
from stagewise.testing.simulator.machine import Machine
from stagewise.testing.simulator.operations_scenarios import EpisodeSimulation
from stagewise.testing.simulator.scenario import Scenario
from stagewise.testing.simulator.simulation import (
    RECOVERY_TRIGGER_LABELS,
)
from stagewise.testing.simulator.world import ViolationError
from stagewise.transport.identity import SECRET_BYTES
from stagewise.transport.peers import list_removed_verifiers, remove_verifiers

logger = logging.getLogger(__name__)

COMMAND_COUNT = 6
COMMAND_TIMEOUT_SECONDS = 20.0


class RemovalSimulation(EpisodeSimulation):
    """Working and failed verifiers leave. Some return later, with any disk, and must not count."""

    def draw_scenario(self) -> Scenario:
        scenario = super().draw_scenario()
        count = self.world.random.choice([3, 4, 4, 5, 5])
        verifiers = tuple(f"verifier-{index}:1" for index in range(count))
        cluster = replace(scenario.config.cluster, verifiers=verifiers)
        return dataclasses.replace(scenario, config=replace(scenario.config, cluster=cluster))

    async def run_episode(self) -> None:
        cluster, generator = self.cluster, self.world.random
        await self._wait_for_progress(lambda: self.durability.is_repaired, "all disks are repaired")
        if len(cluster.verifiers) > 2:
            await self._remove_verifier(generator.choice(cluster.verifiers))
        await generator.choice([self._fail_one_machine, self.swap_quorum, self._overlap_faults])()

    async def _remove_verifier(self, victim: Machine) -> None:
        cluster, generator = self.cluster, self.world.random
        old_image, request = victim.disk.get_durable_image(), RemoveVerifiers((victim.name,))
        logger.info("fault: %s is removed", victim.name)
        self._counts["remove_verifier"] += 1
        if generator.random() < 0.4:
            victim.cut_power()
            await self.require_commits(2)
        for name, config in cluster.file_configs.items():
            if name != victim.name and generator.random() < 0.5:
                verifiers = remove_verifiers(config.cluster.verifiers, request.names)
                cluster.file_configs[name] = replace(
                    config, cluster=replace(config.cluster, verifiers=verifiers)
                )
        cluster.start_operator(request)
        for _ in range(generator.choice([0, 1, 1, 3])):
            await asyncio.sleep(generator.choice([0.0, 0.1, 0.5]))
            fault = generator.choice([*self.injector.outages, self.injector.cut_all_power])
            heal = await self._inject_fault(fault, RECOVERY_TRIGGER_LABELS)
            await self._hold_faults(generator.choice([0.05, 1.0, 12.0]))
            heal()
            cluster.start_operator(request)
        if victim in cluster.verifiers and not self.durability.is_repaired:
            victim.start_process()  # With a second lost disk, no guarantee would apply.
        await self._require_removal(victim, request)
        await asyncio.sleep(generator.choice([0.0, 0.2, 3.0]))
        victim.cut_power()
        if image := generator.choice(
            [None, old_image, DiskImage(), victim.disk.get_durable_image()]
        ):
            victim.disk.restore_image(image)
            victim.start_process()

    async def _require_removal(self, victim: Machine, request: RemoveVerifiers) -> None:
        """Repeat a command only if a fault, or the recovery from one, explains its failure."""
        cluster, healthy_epoch = self.cluster, None
        for _ in range(COMMAND_COUNT):
            await self._wait_until(
                lambda: victim not in cluster.verifiers or cluster.operator.process is None,
                COMMAND_TIMEOUT_SECONDS,
            )
            is_explained = self.timeline.epoch != healthy_epoch or self._has_other_fault(victim)
            await self.require_commits(1)
            if victim not in cluster.verifiers:
                return
            if request in cluster.confirmed_requests:
                raise ViolationError("P2", f"the confirmed removal of {victim.name} is lost")
            if not is_explained:
                break
            # The leader rightly refuses while too few of the others are healthy.
            await self._wait_until(
                lambda: not self._has_other_fault(victim), COMMAND_TIMEOUT_SECONDS
            )
            healthy_epoch = self.timeline.epoch
            cluster.start_operator(request)
        raise ViolationError("progress", f"{victim.name} stays: {self._describe_stalls()}")

    def _has_other_fault(self, victim: Machine) -> bool:
        names = tuple(item.name for item in self.cluster.verifiers if item is not victim)
        statuses = self.cluster.get_statuses()
        return any(text.startswith(names) for status in statuses for text in status.warnings)

    def _check_record(self, index: int, record: Record) -> None:
        """From its removal on, no check counts a verifier's disk."""
        cluster, is_new = self.cluster, index == len(self.timeline.records)
        if is_new and isinstance(record, Epoch):
            names = list_removed_verifiers(record.verifiers)
            for machine in [item for item in cluster.verifiers if item.name in names]:
                for machines in (cluster.verifiers, cluster.trusted_machines, cluster.machines):
                    machines.remove(machine)
                cluster.removed_machines.append(machine)
        super()._check_record(index, record)
        if is_new and isinstance(record, Commit):
            holders = {name for stage in record.stages for name in stage.holders}
            if holders.intersection(item.name for item in cluster.removed_machines):
                self.world.loop.fail(ViolationError("P2", "a removed verifier holds a commit"))


class RotationSimulation(EpisodeSimulation):
    """The nodes restart with new credentials one by one. Workers keep their old invitations."""

    async def run_episode(self) -> None:
        cluster, generator = self.cluster, self.world.random
        await self._wait_for_progress(
            lambda: len(self.timeline.identities) == len(cluster.workers), "all workers enrolled"
        )
        logger.info("fault: the credentials are rotated")
        self._counts["rotate_credentials"] += 1
        for _ in range(generator.choice([1, 1, 2])):
            secret = generator.randbytes(SECRET_BYTES)
            cluster.authorities.append(cluster.authorities[-1].rotate_secret(secret))
        generation = cluster.generations[cluster.operator.name] = len(cluster.authorities) - 1
        for machine in generator.sample(cluster.trusted_machines, len(cluster.trusted_machines)):
            cluster.generations[machine.name] = generation
            await self._hold_faults(generator.choice([0.0, 0.3, 5.0, 20.0]))
            if generator.random() < 0.2:
                fault = generator.choice(self.injector.outages)
                (await self._inject_fault(fault, RECOVERY_TRIGGER_LABELS))()
            generator.choice([machine.kill_process, machine.cut_power])()
            machine.start_process()
        await self.require_commits(2)
        if len(self.timeline.identities) != len(cluster.workers):
            raise ViolationError("P3", "a worker enrolled with an outdated invitation")
        cluster.add_worker(self.scenario, generator.randrange(len(cluster.stage_workers)))
