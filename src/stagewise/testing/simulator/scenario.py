"""The cluster, the model and the attackers of one seed."""

import random
from dataclasses import dataclass

from stagewise import config as sections
from stagewise.adversaries.specification import AttackSpec, parse_attack_spec, place_attacks
from stagewise.testing.history.history import GROSS_ATTACKS, MIN_GROSS_FACTOR

_ATTACKS = (*GROSS_ATTACKS, f"scale,factor={MIN_GROSS_FACTOR}", "drift", "withhold")
_REVIEWER_MODES = ("honest", "honest", "attack", "contradict", "withhold")
# With these values, a short run of a small model takes the code paths of a long run of a large one.
_SMALL_CONSTANTS = {
    "transport.inline.MAX_INLINE_MULTIPLICATIONS": 0,
    "storage.blobs.CHUNK_BYTES": 32768,
    "storage.blobs.MAX_INLINE_BYTES": 65536,
    "storage.chain.CHECKPOINT_INTERVAL": 4,
    "storage.chain.MAX_BATCH_COUNT": 2,
    "storage.chain.SCRUB_PASS_SECONDS": 5.0,
    "training.snapshot.RANGE_SIZE": 500,
    "storage.blobs.BACKGROUND_BYTES_PER_SECOND": 500_000,
    "verifier.durability.SNAPSHOT_LIFETIME_ATTEMPTS": 2,
    "verifier.attempt.inspection.INSPECTION_BATCH_ELEMENTS": 1024,
    "verifier.attempt.inspection.MIN_INSPECTION_BATCH_SIZE": 1,
    "verifier.node.SCRUB_SECONDS": 5.0,
    "verifier.scheduling.replica_feed.CHUNK_SIZE": 8192,
}


@dataclass(frozen=True)
class Scenario:
    """Everything about a simulation that is fixed before it starts."""

    config: sections.RunConfig
    workers_per_stage: int
    attacks: dict[tuple[int, int], AttackSpec]
    """By stage index and slot."""
    operator_eviction_slot: tuple[int, int] | None
    """The honest worker, if any, that the operator may evict."""
    constants: dict[str, float]
    """The module constants to override, by qualified name."""

    def describe(self) -> str:
        cluster = self.config.cluster
        return (
            f"{self.config.model.stage_count} stages of {self.workers_per_stage} workers, "
            f"{len(cluster.verifiers)} verifiers, {len(cluster.coordinators)} coordinators, "
            f"{'etcd' if cluster.etcd_endpoints else 'SQLite'}, "
            f"{self.config.training.max_steps_in_flight} steps in flight, "
            f"{self.config.optimizer.name}, "
            f"attacks { {slot: str(spec) for slot, spec in self.attacks.items()} }, "
            f"constants {self.constants}"
        )


def create_scenario(generator: random.Random) -> Scenario:
    """Draw a scenario. Hand-offs and gradients are float32, so that a reference can match them."""
    stage_count, workers_per_stage = generator.choice([2, 2, 3]), generator.choice([3, 3, 4, 4, 6])
    # Two attackers are a third of a stage only once all its workers have joined.
    start_count = workers_per_stage if workers_per_stage >= 6 else generator.randint(1, 3)
    verifier_count, coordinator_count = (
        generator.choice([2, 3, 3, 3, 4, 5]),
        generator.randint(1, 3),
    )
    config = sections.RunConfig(
        model=sections.ModelConfig(
            stage_count=stage_count,
            layer_count=stage_count,
            hidden_size=16,
            intermediate_size=16,
            head_count=2,
            sequence_length=16,
        ),
        training=sections.TrainingConfig(
            step_count=10**6,
            microbatch_count=8,
            min_admitted_fraction=0.25,
            max_sample_retries=1,
            max_steps_in_flight=generator.choice([1, 2, 3, 4, 4]),
            overlap_ramp_steps=generator.choice([0, 0, 6]),
        ),
        optimizer=sections.OptimizerConfig(
            name=generator.choice(["adamw", "muon"]), warmup_steps=4
        ),
        compression=sections.CompressionConfig(
            hand_off="float32",
            weight_gradient="float32",
            weights=generator.choice(["float32", "int1", "int0.5"]),
        ),
        scheduling=sections.SchedulingConfig(min_workers_per_stage=start_count),
        storage=sections.StorageConfig(
            snapshot_interval_steps=generator.randint(1, 5),
            checkpoint_interval_steps=4,
            checkpoint_count=generator.randint(0, 1),
            route_step_count=2,
        ),
        cluster=sections.ClusterConfig(
            coordinators=tuple(f"coordinator-{index}:1" for index in range(coordinator_count)),
            verifiers=tuple(f"verifier-{index}:1" for index in range(verifier_count)),
            etcd_endpoints=generator.choice([(), ("http://etcd:1",)]),
        ),
    )
    specs = [
        attack
        for stage_index in range(stage_count)
        if generator.random() < 0.35
        for attack in draw_attacks(generator, stage_index, stage_count, workers_per_stage // 3)
    ]
    attacks = place_attacks(specs, stage_count, workers_per_stage, generator.getrandbits(32))
    honest_stages = sorted(set(range(stage_count)).difference(index for index, _ in attacks))
    operator_eviction_slot = (generator.choice(honest_stages), 0) if honest_stages else None
    constants = {
        f"stagewise.{name}": value
        for name, value in _SMALL_CONSTANTS.items()
        if generator.random() < 0.5
    }
    return Scenario(config, workers_per_stage, attacks, operator_eviction_slot, constants)


def draw_attacks(
    generator: random.Random, stage_index: int, stage_count: int, count: int
) -> list[AttackSpec]:
    """The attacks differ. `CollusionSimulation` has equal ones."""
    targets = ["weight_gradient", "loss" if stage_index == stage_count - 1 else "activation"]
    if stage_index > 0:
        targets.append("input_gradient")
    target, start_step = generator.choice(targets), generator.randint(0, 5)
    attacks = [f"{name},target={target}" for name in _ATTACKS]
    if target == "activation":
        attacks.append("unchecked_scale")
    options = f"stage={stage_index},start_step={start_step}"
    return [
        parse_attack_spec(f"{attack},{options},reviewer={generator.choice(_REVIEWER_MODES)}")
        for attack in generator.sample(attacks, count)
    ]
