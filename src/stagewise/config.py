"""The run configuration. Each struct is one section of the run file."""

from typing import Annotated, Literal

import msgspec

PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
NonNegativeInt = Annotated[int, msgspec.Meta(ge=0)]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0, le=1e30)]
NonNegativeFloat = Annotated[float, msgspec.Meta(ge=0, le=1e30)]
Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
MAX_STEPS_IN_FLIGHT = 8


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base class of all sections."""


class ModelConfig(Section, frozen=True, kw_only=True):
    """The shape of the model. It cannot change during a run."""

    architecture: Literal["llama", "qwen2", "qwen3"] = "llama"
    """`qwen2` adds biases to the queries, keys and values. `qwen3` normalizes queries and keys."""
    stage_count: PositiveInt = 16
    layer_count: PositiveInt = 16
    stage_layer_counts: Literal["balanced", "even"] | tuple[NonNegativeInt, ...] = "even"
    """The layers of each stage. `balanced` also counts the embedding and the head."""
    hidden_size: PositiveInt = 64
    intermediate_size: PositiveInt = 176
    head_count: PositiveInt = 4
    key_value_head_count: PositiveInt | None = None
    """Fewer than `head_count` selects grouped-query attention. Default: `head_count`."""
    head_size: PositiveInt | None = None
    """The channels of one head. Default: `hidden_size` divided by `head_count`."""
    vocabulary_size: PositiveInt = 256
    sequence_length: PositiveInt = 64
    """Tokens in one microbatch. A microbatch is one sequence."""
    norm_epsilon: PositiveFloat = 1e-6
    rotary_base: PositiveFloat = 10_000.0
    rotary_scaling_factor: PositiveFloat = 1.0
    """The divisor of the low rotary frequencies. 1 disables it and the next four keys."""
    rotary_scaling_type: Literal["llama3", "yarn"] = "llama3"
    rotary_original_length: PositiveInt = 8192
    rotary_low_frequency_factor: PositiveFloat = 1.0
    rotary_high_frequency_factor: PositiveFloat = 4.0
    rotary_attention_factor: Annotated[float, msgspec.Meta(gt=0, le=16)] | None = None
    """With `yarn`, it multiplies queries and keys. Default: 1 + ln(scaling factor) / 10."""
    checkpoint: str | None = None
    """A Hugging Face model directory or name with the initial weights. Default: random."""


class TrainingConfig(Section, frozen=True, kw_only=True):
    """The length of the run and the composition of a step."""

    seed: NonNegativeInt = 0
    step_count: PositiveInt = 1000
    """The run stops after this many committed steps."""
    microbatch_count: PositiveInt = 256
    min_admitted_fraction: Fraction = 0.5
    """An attempt that admits a smaller fraction of its microbatches is refused."""
    max_steps_in_flight: Annotated[int, msgspec.Meta(ge=1, le=MAX_STEPS_IN_FLIGHT)] = 4
    """A step starts once the step this many before it has committed. 1 is synchronous training."""
    overlap_ramp_steps: NonNegativeInt = 200
    """The number of steps in flight grows from 1 over this many steps."""
    max_sample_retries: NonNegativeInt = 3
    """A sample that is flagged more often than this is recorded as dropped."""
    validation_interval_steps: PositiveInt = 50
    validation_sample_count: Annotated[int, msgspec.Meta(ge=0, le=1024)] = 32
    """Workers compute the loss of this many held-out samples in each interval. 0 disables it."""
    settings_revision: NonNegativeInt = 0
    """Orders the versions of this file. `init`, `configure` and `local` increase it."""
    settings_history: tuple[str, ...] = ()
    """Written by `init`: the versions on which this file's changes are based, and its own."""


class OptimizerConfig(Section, frozen=True, kw_only=True):
    """The optimizer, with a learning-rate schedule and global gradient clipping."""

    name: Literal["adamw", "muon"] = "muon"
    """`muon` applies Muon to the matrices of the layers, and AdamW to the other parameters."""
    learning_rate: PositiveFloat = 5e-3
    """The peak rate. Each step divides its rate by the square root of the steps in flight."""
    warmup_steps: NonNegativeInt | Literal["auto"] = 20
    """A new run's default is "auto": 20, or a fifth of a shorter schedule."""
    decay_start_step: NonNegativeInt = 0
    """The rate stays at its peak from the end of the warm-up until this step."""
    decay_shape: Literal["cosine", "linear", "sqrt"] = "cosine"
    """`sqrt` falls with 1 minus the square root of the elapsed fraction of the decay."""
    decay_steps: PositiveInt | Literal["auto"] = 1000
    """The step at which the learning rate reaches its final value. A new run's default is "auto":
    `restart_steps` if that is set, and otherwise `training.step_count`."""
    final_learning_rate_fraction: Fraction = 0.02
    restart_steps: PositiveInt | None = None
    """If set, the schedule restarts with this period."""
    gradient_fraction: Fraction = 0.15
    """A step follows this fraction of the newest gradient, and the momentum for the rest."""
    muon_momentum: Fraction = 0.97
    beta1: Fraction = 0.95
    beta2: Fraction = 0.95
    epsilon: PositiveFloat = 1e-8
    weight_decay: NonNegativeFloat = 0.01
    max_gradient_norm: PositiveFloat = 1.0


class CompressionConfig(Section, frozen=True, kw_only=True):
    """The encodings on the links between workers and verifiers."""

    hand_off: Literal["float32", "bfloat16", "int8", "int6"] = "int6"
    """`int8` has at most a quarter of the noise. It is off because its results are 60% larger. Use
    it where links do not limit the step time. See journal/update-relative-steps.md."""
    weight_gradient: Literal[
        "auto",
        "float32",
        "bfloat16",
        "int8",
        "int4",
        "int3",
        "int2.5",
        "int2",
        "int1.5",
        "int1.25",
        "int1",
        "int0.75",
        "int0.5",
    ] = "auto"
    """`auto` selects, for each worker, the most precise integer code that fits its uplink."""
    weights: Literal["float32", "int2", "int1", "int0.5"] = "int0.5"
    """The encoding of the delta by which a worker's replica follows the master weights."""


class DataSource(Section, frozen=True, kw_only=True):
    """One component of the training mixture."""

    path: str
    weight: PositiveFloat = 1.0


class DataConfig(Section, frozen=True, kw_only=True):
    """The training data."""

    sources: tuple[DataSource, ...] = ()
    """Default: the source of the interpreter's standard library, as bytes."""
    validation_fraction: Fraction = 0.02
    mask_documents: bool | Literal["auto"] = False
    """A token attends only to its own document. A new run's default is "auto": only if a source has
    conversations, whose replies must not depend on others."""
    revision: NonNegativeInt = 0
    """Increase it to change the data of a run that has started. Any other change is refused."""
    reader_version: Literal[1, 2] = 2
    """1 reads the files as releases before 0.5.0 did, so that their runs keep their samples."""
    split_length: NonNegativeInt = 0
    """The minimum length of the segments into which long documents are cut, or 0 for one sample.
    `init --from-run` sets it to keep the held-out part under another `model.sequence_length`."""


class SchedulingConfig(Section, frozen=True, kw_only=True):
    """How a verifier distributes a step over its workers."""

    participation: Fraction = 0.54
    """At least this fraction of a stage's workers, those with the fastest uplinks, get admitted
    work. A higher value includes more volunteers and makes a step slower."""
    task_timeout_seconds: PositiveFloat = 2.0
    """The time that a task may take beyond its expected duration before it is reassigned. The
    verifier reassigns sooner if the stage's measured latencies allow. Never gives a strike."""
    min_workers_per_stage: PositiveInt | Literal["auto"] = "auto"
    """The first step waits until each stage has this many workers. "auto" is half of the
    invitations for each stage, and at most 15, so that the first to join cannot commit alone."""
    rebalance_seconds: PositiveFloat = 30.0
    """After a worker has been absent for this long, one from another stage may replace it."""

    @property
    def min_worker_count(self) -> int:
        """The lowest value that `min_workers_per_stage` can stand for."""
        return 1 if self.min_workers_per_stage == "auto" else self.min_workers_per_stage


class VerificationConfig(Section, frozen=True, kw_only=True):
    """How much workers check each other. The verifier's statistical checks have no settings."""

    audit_fraction: Fraction = 1.0
    """The probability that peers repeat a share of which nothing is suspect."""
    auditor_count: PositiveInt | Literal["quorum"] = 10
    """The peers that repeat such a share, or all if a stage has fewer. A forgery is committed only
    if all of them collude, which 10 rule out for a hostile third of up to 32 workers. "quorum"
    rules it out in larger stages too. 4 halves the computation, and lets some forgeries through."""
    min_live_workers: PositiveInt | Literal["auto"] = "auto"
    """A stage stalls unless this many workers confirm a step. "auto" is more than a third of its
    members, and at least 2. Set a lower number only for machines that you trust: with 1, a lone
    worker's results are not audited."""

    @property
    def min_worker_count(self) -> int:
        """The size of the smallest stage that can commit."""
        return 2 if self.min_live_workers == "auto" else self.min_live_workers


class StorageConfig(Section, frozen=True, kw_only=True):
    """What the verifiers keep on disk."""

    snapshot_interval_steps: PositiveInt = 32
    """A stage writes its full state this often, and an update log in between."""
    checkpoint_interval_steps: PositiveInt = 1000
    checkpoint_count: NonNegativeInt = 4
    """The number of earlier steps, spread over the run, that `rollback` and `export` can use."""
    route_step_count: PositiveInt = 200
    """The number of recent steps whose per-microbatch routes are retained."""


REMOVED_ADDRESS = "removed"
"""Stands for a removed verifier in `cluster.verifiers`, so that the others keep their names."""


class ClusterConfig(Section, frozen=True, kw_only=True):
    """The trusted nodes. Node `verifier-3` listens on `verifiers[3]`, a `host:port` address."""

    coordinators: tuple[str, ...] = ()
    verifiers: tuple[str, ...] = ()
    relays: tuple[str, ...] = ()
    """Relay `i` carries hand-offs for stage `i` modulo `model.stage_count`."""
    etcd_endpoints: tuple[str, ...] = ()
    """If set, etcd also holds the ledger, in addition to each trusted node's SQLite copy."""
    etcd_authority_file: str | None = None
    """The PEM file that verifies `https` endpoints. Default: the system's authorities."""
    etcd_certificate_file: str | None = None
    """The PEM file with the client certificate, if etcd requires one."""
    etcd_key_file: str | None = None
    """The PEM file with the key of `etcd_certificate_file`. Default: that file itself."""
    failover_seconds: PositiveFloat = 2.0
    """A trusted node that is silent for this long is replaced."""


class MonitoringConfig(Section, frozen=True, kw_only=True):
    """The dashboard, metrics and event log of each coordinator."""

    dashboard: bool = True
    """Serve the read-only dashboard and the Prometheus metrics."""
    dashboard_address: Annotated[str, msgspec.Meta(pattern=r"^\S+:\d{1,5}$")] = "127.0.0.1:8470"
    """`host:port`. There is no authentication: anyone who can connect sees the run's status."""
    event_log_megabytes: PositiveInt = 256
    """The total size of the JSON Lines event log. The oldest events are deleted beyond it."""
    tensorboard: bool = False
    """Write TensorBoard event files. Needs the package `tensorboard`."""
    wandb_project: str | None = None
    """If set, log each step to this Weights & Biases project. Needs the package `wandb`."""


class LocalConfig(Section, frozen=True, kw_only=True):
    """The cluster that `stagewise local` starts. `init` reads only `workers_per_stage`."""

    workers_per_stage: PositiveInt = 30
    alternate_kernel_fraction: Fraction = 0.0
    """The fraction of each stage's workers that use the reference back end."""
    pin_workers: bool = True
    """If false, the coordinator draws the stages of honest workers, and may move them."""
    verifier_count: PositiveInt | None = None
    """Verifiers beyond `model.stage_count` are standbys. Default: one a stage, and at least 2."""
    relays_per_stage: NonNegativeInt = 0
    """Each adds a link of `verifier_mbit` to its stage, and a process. Use them if that link limits
    the step. See journal/relays.md."""
    coordinator_count: PositiveInt = 1
    """All but one are standbys."""
    memory_limit_gib: PositiveFloat | None = None
    """If the nodes would come near this, they trade speed for memory. Default: the machine's."""
    emulate_links: bool = False
    """Limit the rate and add the delay of each node's link, as drawn from `training.seed`."""
    uplink_median_mbit: PositiveFloat = 50.0
    """Workers' uplinks are lognormal with this median, in Mbit/s."""
    uplink_sigma: NonNegativeFloat = 0.9
    downlink_median_mbit: PositiveFloat = 300.0
    downlink_sigma: NonNegativeFloat = 0.6
    min_round_trip_ms: NonNegativeFloat = 20.0
    """Workers' round-trip times are uniform between this value and `max_round_trip_ms`."""
    max_round_trip_ms: NonNegativeFloat = 150.0
    link_change_seconds: PositiveFloat | None = None
    """If set, each worker's link is drawn anew at random times, with this mean interval."""
    verifier_mbit: PositiveFloat = 10_000.0
    """The rate of a verifier's or a relay's link in each direction, in Mbit/s."""
    worker_gflops: PositiveFloat | None = None
    """If set, each worker computes no faster than a device of this many GFLOP/s."""
    rate_scale: PositiveFloat = 1.0
    """Multiplies every rate. For a scale model of a larger run."""
    delay_scale: NonNegativeFloat = 1.0
    """Multiplies every round-trip time."""


class RunConfig(Section, frozen=True, kw_only=True):
    """The complete run file."""

    model: ModelConfig = ModelConfig()
    training: TrainingConfig = TrainingConfig()
    optimizer: OptimizerConfig = OptimizerConfig()
    compression: CompressionConfig = CompressionConfig()
    data: DataConfig = DataConfig()
    scheduling: SchedulingConfig = SchedulingConfig()
    verification: VerificationConfig = VerificationConfig()
    storage: StorageConfig = StorageConfig()
    cluster: ClusterConfig = ClusterConfig()
    monitoring: MonitoringConfig = MonitoringConfig()
    local: LocalConfig = LocalConfig()
