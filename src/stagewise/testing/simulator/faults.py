"""The faults. Each method injects one at once, and returns the function that heals it."""

import functools
import logging
from collections.abc import Callable, Sequence

from stagewise.protocol.settings import (
    REVISION_KEY,
    SettingValues,
    apply_stored_settings,
    get_shared_settings,
)
from stagewise.protocol.status import ChangeSettings, RequestRollback
from stagewise.testing.simulator.capacity import compute_required_memory
from stagewise.testing.simulator.cluster import Cluster
from stagewise.testing.simulator.disk import UNLIMITED_BYTES, DiskImage, LogImage
from stagewise.testing.simulator.durability import DurabilityChecker
from stagewise.testing.simulator.etcd import ETCD_NAME
from stagewise.testing.simulator.machine import Machine

logger = logging.getLogger(__name__)

Heal = Callable[[], None]
Fault = Callable[[Machine], Heal]

# The codecs stay float32, so that the reference can match each step.
_SETTING_CHOICES: SettingValues = {
    "optimizer.learning_rate": [5e-4, 1e-3, 2e-3],
    "optimizer.name": ["adamw", "muon"],
    "training.max_steps_in_flight": [1, 2, 3, 4],
    "optimizer.beta1": [0.7, 0.9],
    "training.microbatch_count": [8, 12],
    "storage.snapshot_interval_steps": [1, 5],
}


class FaultInjector:
    """At most one trusted disk is lost between two repairs. Other faults combine freely."""

    def __init__(self, cluster: Cluster, durability: DurabilityChecker) -> None:
        self._cluster = cluster
        self._durability = durability
        self._network = cluster.network
        self._world = cluster.network.world
        self._generator = self._world.random
        self._old_images: dict[str, list[DiskImage]] = {}
        self._slow_names: set[str] = set()
        self._settings = get_shared_settings(cluster.config)
        self._old_etcd_images = [LogImage()]
        self.outages: list[Fault] = [
            self.kill_process,
            self.cut_power,
            self.pause_process,
            self.isolate_machine,
            self.fill_disk,
            self.make_ledger_unwritable,
            self.lose_disk,
        ]
        """The faults of one machine that the others must route around."""
        self.disk_faults: list[Fault] = [
            self.fill_disk,
            self.make_ledger_unwritable,
            self.limit_capacity,
            self.lose_disk,
            self.damage_running_disk,
        ]
        self.faults: list[Fault] = [
            *self.outages,
            *self.disk_faults,
            self.cut_all_power,
            self.cut_one_route,
            self.cut_verifier_link,
            self.split_cluster,
            self.reset_connections,
            self.slow_machine,
            self.evict_worker,
            self.send_settings,
            self.roll_back_run,
            self.edit_run_files,
            self.violate_protocol,
        ]
        if cluster.etcd is not None:
            self.faults += [self.delay_etcd, self.roll_back_etcd]
        # A seed with few kinds of faults repeats them, which reaches deeper states.
        self.faults = self._generator.sample(self.faults, self._generator.choice([3, 5, 12]))

    def save_images(self) -> None:
        """Take the backups that `lose_disk` and `roll_back_etcd` may restore."""
        for machine in self._cluster.trusted_machines:
            self._old_images.setdefault(machine.name, []).append(machine.disk.get_durable_image())
        if self._cluster.etcd is not None:
            self._old_etcd_images.append(self._cluster.etcd.image)

    def kill_process(self, machine: Machine) -> Heal:
        machine.kill_process()
        return machine.start_process

    def cut_power(self, machine: Machine) -> Heal:
        machine.cut_power()
        return machine.start_process

    def cut_all_power(self, _: Machine) -> Heal:
        """The machines return one by one."""
        machines = self._generator.choice([self._cluster.machines, self._cluster.trusted_machines])
        for machine in machines:
            machine.cut_power()

        def restore_power() -> None:
            for machine in machines:
                machine.schedule_start(self._generator.expovariate(1.0))

        return restore_power

    def pause_process(self, machine: Machine) -> Heal:
        if (process := machine.process) is None:
            return _do_nothing
        process.is_paused = True
        return functools.partial(self._world.loop.resume_process, process)

    def isolate_machine(self, machine: Machine) -> Heal:
        """Cut the machine off from all others, or from the trusted ones only."""
        peers = self._generator.choice([self._cluster.machines, self._cluster.trusted_machines])
        others = [other.name for other in peers if other is not machine]
        return self.block_routes([machine.name], [*others, ETCD_NAME])

    def cut_one_route(self, machine: Machine) -> Heal:
        names = [other.name for other in self._cluster.trusted_machines if other is not machine]
        return self.block_routes([machine.name], [self._generator.choice([*names, ETCD_NAME])])

    def cut_verifier_link(self, machine: Machine) -> Heal:
        """Cut the verifier off from one other verifier, or from all of them."""
        names = [other.name for other in self._cluster.verifiers if other is not machine]
        count = self._generator.choice([1, 1, len(names)])
        return self.block_routes([machine.name], self._generator.sample(names, count))

    def split_cluster(self, _: Machine) -> Heal:
        names = [*(machine.name for machine in self._cluster.machines), ETCD_NAME]
        side = [name for name in names if self._generator.random() < 0.5]
        return self.block_routes(side, [name for name in names if name not in side])

    def reset_connections(self, machine: Machine) -> Heal:
        self._network.reset_connections(machine.name)
        return _do_nothing

    def slow_machine(self, machine: Machine) -> Heal:
        def scale_delays(factor: float) -> None:
            machine.compute_seconds *= factor
            machine.disk.latency_seconds *= factor
            self._network.latency_seconds[machine.name] *= factor

        def restore_speed() -> None:
            self._slow_names.remove(machine.name)
            scale_delays(1 / factor)

        # Multiplied factors would give delays of minutes, which outlast the healing of the fault.
        if machine.name in self._slow_names:
            return _do_nothing
        self._slow_names.add(machine.name)
        factor = self._generator.choice([16, 128])
        scale_delays(factor)
        return restore_speed

    def fill_disk(self, machine: Machine) -> Heal:
        machine.disk.is_full = True
        return functools.partial(setattr, machine.disk, "is_full", False)

    def make_ledger_unwritable(self, machine: Machine) -> Heal:
        """The other files of the disk stay writable."""
        machine.disk.is_log_writable = False
        return functools.partial(setattr, machine.disk, "is_log_writable", True)

    def limit_capacity(self, machine: Machine) -> Heal:
        """The node restarts with memory for at most one stage, and perhaps a nearly full disk."""
        cluster, generator = self._cluster, self._generator
        machine.kill_process()
        stage_indices, worker_count = range(generator.randint(0, 1)), len(cluster.stage_workers[0])
        machine.memory_bytes = compute_required_memory(cluster.config, stage_indices, worker_count)
        used_bytes = sum(map(len, machine.disk.files.values()))
        machine.disk.size_bytes = generator.choice([used_bytes + 200_000, UNLIMITED_BYTES])
        machine.start_process()

        def restore_capacity() -> None:
            machine.memory_bytes = machine.disk.size_bytes = UNLIMITED_BYTES

        return restore_capacity

    def lose_disk(self, machine: Machine) -> Heal:
        """The machine returns with an empty, an old or a damaged disk."""
        machine.cut_power()
        if self._begin_disk_loss(machine):
            kind = self._generator.choice(["empty", "old", "damaged"])
            logger.info("the disk of %s is %s", machine.name, kind)
            if kind == "damaged":
                machine.disk.damage_content()
            else:
                images = self._old_images[machine.name] if kind == "old" else [DiskImage()]
                machine.disk.restore_image(self._generator.choice(images))
        return machine.start_process

    def damage_running_disk(self, machine: Machine) -> Heal:
        """Corrupt or erase the disk under a node, which is restarted when the fault heals."""
        if not self._begin_disk_loss(machine):
            return _do_nothing
        if self._generator.random() < 0.5:
            machine.disk.damage_content()
        else:
            machine.disk.restore_image(DiskImage(log=LogImage(is_unreadable=True)))
        return lambda: self.kill_process(machine)()

    def evict_worker(self, _: Machine) -> Heal:
        """The operator evicts an honest worker, whose work in this step may have passed."""
        self._cluster.start_operator()
        return _do_nothing

    def send_settings(self, _: Machine) -> Heal:
        """The operator runs `configure`, which makes every node's run file outdated."""
        self._cluster.start_operator(ChangeSettings(self._draw_settings()))
        return _do_nothing

    def roll_back_run(self, _: Machine) -> Heal:
        """The operator returns the run to its newest checkpoint, or to the initial weights."""
        steps = [step for status in self._cluster.get_statuses() for step in status.retained_steps]
        self._cluster.start_operator(RequestRollback(max(steps, default=0)))
        return _do_nothing

    def edit_run_files(self, _: Machine) -> Heal:
        """New settings reach only some run files, and only some of those nodes restart."""
        config = apply_stored_settings(self._cluster.config, self._draw_settings())
        for machine in self._cluster.trusted_machines:
            if self._generator.random() < 0.7:
                self._cluster.file_configs[machine.name] = config
                if machine.process is not None and self._generator.random() < 0.7:
                    self.kill_process(machine)()
        return _do_nothing

    def violate_protocol(self, machine: Machine) -> Heal:
        if machine.is_trusted:
            machine = self._generator.choice(self._cluster.workers)
        logger.info("%s violates the protocol", machine.name)
        self._network.hostile_machines.update([machine.name])

        def restart_worker() -> None:
            """The old process may wait for the reply to a request that it has omitted."""
            self._network.hostile_machines.subtract([machine.name])
            self.kill_process(machine)()

        return restart_worker

    def delay_etcd(self, _: Machine) -> Heal:
        etcd = self._cluster.etcd
        assert etcd is not None
        etcd.late_probability = self._generator.choice([0.3, 1.0])
        return functools.partial(setattr, etcd, "late_probability", 0.0)

    def roll_back_etcd(self, _: Machine) -> Heal:
        assert self._cluster.etcd is not None
        self._cluster.etcd.image = self._generator.choice(self._old_etcd_images)
        return _do_nothing

    def _draw_settings(self) -> SettingValues:
        values = {key: self._generator.choice(items) for key, items in _SETTING_CHOICES.items()}
        self._settings = self._settings | values | {REVISION_KEY: self._settings[REVISION_KEY] + 1}
        return self._settings

    def _begin_disk_loss(self, machine: Machine) -> bool:
        if not machine.is_trusted or not self._durability.is_repaired:
            return False
        self._durability.note_disk_loss(machine)
        return True

    def block_routes(self, first_side: Sequence[str], second_side: Sequence[str]) -> Heal:
        """Block one direction, the other or both."""
        outgoing = [(first, second) for first in first_side for second in second_side]
        incoming = [(second, first) for first, second in outgoing]
        routes = self._generator.choice([outgoing, incoming, outgoing + incoming])
        direction = "->" if routes is outgoing else "<-" if routes is incoming else "<->"
        logger.info("blocking %s %s %s", first_side, direction, second_side)
        self._network.blocked_routes.update(routes)
        return functools.partial(self._network.blocked_routes.subtract, routes)


def _do_nothing() -> None:
    """Heal a fault that has no lasting effect."""
