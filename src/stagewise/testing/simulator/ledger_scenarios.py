"""Simulations of faults that concern the ledger: nodes that share a host, and a hung log."""

import asyncio
import dataclasses
import logging

from msgspec.structs import replace

from stagewise.storage.timed_log import HUNG_DISK_FACTOR
from stagewise.testing.simulator.disk import DiskImage
from stagewise.testing.simulator.machine import Machine
from stagewise.testing.simulator.scenario import Scenario
from stagewise.testing.simulator.simulation import EPISODE_COUNT, STALL_REPORT_SECONDS, Simulation
from stagewise.testing.simulator.world import ViolationError

logger = logging.getLogger(__name__)

VERIFIER_LAYOUTS = ("aab", "abb", "abc", "aabb", "aabc", "aabbc", "aaabc", "aabcd")
"""The host of each verifier."""


class SharedHostSimulation(Simulation):
    """All nodes of one host lose their disks together, while some other verifiers lag."""

    def draw_scenario(self) -> Scenario:
        scenario, generator = super().draw_scenario(), self.world.random
        cluster, hosts = scenario.config.cluster, generator.choice(VERIFIER_LAYOUTS)
        coordinator_hosts = generator.choices(f"{hosts}e", k=len(cluster.coordinators))
        cluster = replace(
            cluster,
            verifiers=tuple(f"{host}:{port}" for port, host in enumerate(hosts, 7410)),
            coordinators=tuple(f"{host}:{i}" for i, host in enumerate(coordinator_hosts, 7400)),
            etcd_endpoints=tuple(
                f"http://{generator.choice(f'{hosts}f')}:2379" for _ in cluster.etcd_endpoints
            ),
        )
        return dataclasses.replace(scenario, config=replace(scenario.config, cluster=cluster))

    async def run_episodes(self) -> None:
        self.start_machines()
        for _ in range(EPISODE_COUNT):
            await self._require_repair()
            await self._lose_host()
        await self._require_repair()

    async def _require_repair(self) -> None:
        await self.require_commits(2)
        await self._wait_for_progress(
            lambda: self._have_machines_rejoined() and self.durability.is_repaired,
            "all nodes have rejoined, and the lost disks are repaired",
        )

    async def _lose_host(self) -> None:
        cluster, generator, etcd = self.cluster, self.world.random, self.cluster.etcd
        host = cluster.hosts[generator.choice(cluster.verifiers).name]
        victims = [item for item in cluster.trusted_machines if cluster.hosts[item.name] == host]
        others = [item for item in cluster.trusted_machines if item not in victims]
        is_old = generator.random() < 0.6
        images = [item.disk.get_durable_image() if is_old else DiskImage() for item in victims]
        etcd_image = etcd.image if etcd and is_old else DiskImage().log
        lagging = generator.sample(others, min(len(others), generator.randint(1, 2)))
        for machine in lagging:
            machine.cut_power()
            await self._hold_faults(8.0)
        await self._hold_faults(8.0)
        logger.info("fault: host %s has %s disks", host, "old" if is_old else "empty")
        self._counts["lose_host"] += 1
        for machine in (*victims, *(item for item in others if generator.random() < 0.8)):
            machine.cut_power()
        self.durability.note_disk_loss(*victims)
        for machine, image in zip(victims, images, strict=True):
            machine.disk.restore_image(image)
        if etcd and f"http://{host}:2379" in cluster.config.cluster.etcd_endpoints:
            etcd.image = etcd_image
        for machine in (*victims, *lagging):
            machine.start_process()
        await self._hold_faults(20.0)
        self.start_machines()


class HungLedgerSimulation(Simulation):
    """The ledger's disk operations on one node never end, while the node keeps answering."""

    async def run_episodes(self) -> None:
        self.start_machines()
        for is_leader in self.world.random.sample([True, False], 2):
            await self.require_commits(2)
            await self._wait_for_progress(self._have_machines_rejoined, "all nodes have rejoined")
            cluster = self.cluster
            if is_leader:
                (leader,) = (m for m in cluster.coordinators if m.name == self.timeline.leader)
                await self._suspend_log(leader, has_replacement=len(cluster.coordinators) > 1)
            else:
                verifier = self.world.random.choice(cluster.verifiers)
                await self._suspend_log(verifier, has_replacement=len(cluster.verifiers) > 2)
        await self.require_commits(2)

    async def _suspend_log(self, machine: Machine, has_replacement: bool) -> None:
        def is_stall_reported() -> bool:
            stalls = [stall for status in self.cluster.get_statuses() for stall in status.stalls]
            return any(machine.name in stall.cause for stall in stalls)

        await asyncio.sleep(self.world.random.uniform(0, 0.3))
        logger.info("fault: the log of %s hangs", machine.name)
        self._counts["suspend_log"] += 1
        machine.disk.suspend_log()
        if has_replacement:
            await self.require_commits(3)
        elif not await self._wait_until(is_stall_reported, STALL_REPORT_SECONDS):
            raise ViolationError("P6", f"no stall names {machine.name}: {self._describe_stalls()}")
        else:
            await asyncio.sleep(HUNG_DISK_FACTOR * self.cluster.config.cluster.failover_seconds)
        machine.disk.resume_log()
