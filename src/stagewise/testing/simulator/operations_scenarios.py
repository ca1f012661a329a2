"""Simulations of what a long run meets: partial outages, turnover, tight disks and a restore."""

import asyncio
import functools
import logging

from stagewise.protocol.records import Pause, Restore
from stagewise.protocol.status import SetPaused
from stagewise.storage.chain import CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import create_entry, encode_checked, parse_entries
from stagewise.storage.footprint import estimate_min_footprints, list_default_holders
from stagewise.testing.simulator.disk import DiskImage, LogImage
from stagewise.testing.simulator.faults import Heal
from stagewise.testing.simulator.machine import Machine
from stagewise.testing.simulator.simulation import EPISODE_COUNT, TRIGGER_LABELS, Simulation
from stagewise.verifier.resources import DISK_PROBE_SIZE

logger = logging.getLogger(__name__)


class EpisodeSimulation(Simulation):
    """Requires commits before and after each `run_episode`."""

    async def run_episode(self) -> None:
        raise NotImplementedError

    async def run_episodes(self) -> None:
        self.start_machines()
        for _ in range(EPISODE_COUNT):
            await self.require_commits(2)
            await self._wait_for_progress(self._have_machines_rejoined, "all nodes have rejoined")
            self.injector.save_images()
            await self.run_episode()
        await self.require_commits(2)


class _VerifierFaultSimulation(EpisodeSimulation):
    """A verifier that answers polls and cannot serve is replaced, or the run reports a stall."""

    def impair_verifier(self, machine: Machine) -> Heal:
        raise NotImplementedError

    async def run_episode(self) -> None:
        victim = self.world.random.choice(self.cluster.verifiers)
        heal = await self._inject_fault(self.impair_verifier, TRIGGER_LABELS, victim)
        if len(self.cluster.verifiers) > 2:
            await self.require_commits(3)
        else:
            step_count = len(self.timeline.all_steps) + self._get_depth()
            await self._wait_for_progress(
                lambda: (
                    len(self.timeline.all_steps) > step_count
                    or any(status.stalls for status in self.cluster.get_statuses())
                ),
                "steps commit, or the status reports a stall",
            )
            await self._hold_faults(self.world.random.choice([1.0, 30.0, 120.0]))
        heal()


class HungDiskSimulation(_VerifierFaultSimulation):
    """The operations on a verifier's blobs, and perhaps on its ledger, end after the fault."""

    def impair_verifier(self, machine: Machine) -> Heal:
        def resume_disk() -> None:
            machine.disk.resume_files()
            machine.disk.resume_log()

        machine.disk.suspend_files()
        if self.world.random.random() < 0.3:
            machine.disk.suspend_log()
        return resume_disk


class WorkerLinkSimulation(_VerifierFaultSimulation):
    """Only the workers lose their links to a verifier, in one direction or in both."""

    def impair_verifier(self, machine: Machine) -> Heal:
        outgoing = [(machine.name, worker.name) for worker in self.cluster.workers]
        incoming = [(second, first) for first, second in outgoing]
        routes = self.world.random.choice([outgoing, incoming, outgoing + incoming])
        self.cluster.network.blocked_routes.update(routes)
        return functools.partial(self.cluster.network.blocked_routes.subtract, routes)


class TurnoverSimulation(EpisodeSimulation):
    """Newcomers replace some or all honest workers of a stage, during other faults."""

    def draw_departure_count(self, honest_count: int) -> int:
        return self.world.random.randint(1, honest_count)

    async def run_episode(self) -> None:
        cluster, generator = self.cluster, self.world.random
        stage_index = generator.randrange(len(cluster.stage_workers))
        honest = [
            machine
            for machine in cluster.stage_workers[stage_index]
            if machine in cluster.workers and machine.name not in cluster.attacks
        ]
        for machine in generator.sample(honest, self.draw_departure_count(len(honest))):
            logger.info("fault: %s leaves for good", machine.name)
            self._counts["replace_worker"] += 1
            generator.choice([machine.cut_power, machine.kill_process])()
            cluster.workers.remove(machine)
            cluster.machines.remove(machine)
            cluster.add_worker(self.scenario, stage_index)
        await self._overlap_faults()


class TightDiskSimulation(EpisodeSimulation):
    """Verifiers restart and stages move, on disks with 1 to 2 times the estimated space."""

    async def run_episodes(self) -> None:
        config = self.cluster.config
        footprints = estimate_min_footprints(config, config.storage.checkpoint_count + 1)
        holders = list_default_holders(config)
        for index, machine in enumerate(self.cluster.verifiers):
            held = [item for item, keys in zip(footprints, holders, strict=True) if index in keys]
            size = sum(footprint.disk_bytes for footprint in held or footprints[-1:])
            ratio = self.world.random.choice([1, 1, 1.5, 2])
            machine.disk.size_bytes = round(ratio * size) + 2 * DISK_PROBE_SIZE
        await super().run_episodes()

    async def run_episode(self) -> None:
        injector, generator = self.injector, self.world.random
        faults = [
            injector.kill_process,
            injector.cut_power,
            injector.pause_process,
            injector.cut_verifier_link,
            injector.roll_back_run,
        ]
        for _ in range(generator.randint(1, 6)):
            victim = generator.choice(self.cluster.verifiers)
            heal = await self._inject_fault(generator.choice(faults), TRIGGER_LABELS, victim)
            await self._hold_faults(generator.choice([0.05, 1.0, 12.0]))
            heal()
            await self._hold_faults(generator.choice([0.3, 5.0]))


class RestoreSimulation(EpisodeSimulation):
    """All trusted nodes start again from a backup, while the workers keep running."""

    async def run_episode(self) -> None:
        cluster, generator = self.cluster, self.world.random
        await self._set_paused(True)
        images, restore_history = self._create_restored_disks(), self.checker.save_history()
        for _ in range(generator.randint(1, 2)):
            await self._set_paused(False)
            cluster.add_worker(self.scenario, generator.randrange(len(cluster.stage_workers)))
            await self.require_commits(2)
            await asyncio.sleep(generator.uniform(0, 1.5))
            logger.info("fault: the run is restored")
            for machine in cluster.trusted_machines:
                generator.choice([machine.cut_power, machine.kill_process])()
                machine.disk.restore_image(images.get(machine.name, DiskImage()))
            if cluster.etcd is not None:
                cluster.etcd.image = LogImage()
            await asyncio.sleep(generator.choice([2.0, 40.0]))
            restore_history()
            self.start_machines()
        await self._set_paused(False)

    async def _set_paused(self, is_paused: bool) -> None:
        def get_states() -> list[str]:
            return [status.state for status in self.cluster.get_statuses() if status.is_current]

        await self._wait_for_progress(lambda: bool(get_states()), "a coordinator leads")
        record_count = len(self.timeline.records)
        self.cluster.start_operator(SetPaused(is_paused))
        await self._wait_for_progress(
            lambda: (
                Pause(is_paused) in self.timeline.records[record_count:]
                and (not is_paused or get_states() == ["paused"])
            ),
            f"is_paused is {is_paused}",
        )

    def _create_restored_disks(self) -> dict[str, DiskImage]:
        """Return the verifiers' disks as `stagewise restore` would write them for this step."""
        cluster, length = self.cluster, len(self.timeline.records)
        [leader] = (item for item in cluster.coordinators if item.name == self.timeline.leader)
        entries = leader.disk.log_versions[-1].entries[:length]
        last = parse_entries(0, entries)[-1]
        entries += (create_entry(length, last.epoch, last.hash, Restore(0.0)).data,)
        log = LogImage(entries, {CONFIRMED_LENGTH_KEY: encode_checked(len(entries))})
        return {item.name: DiskImage(dict(item.disk.files), log) for item in cluster.verifiers}
