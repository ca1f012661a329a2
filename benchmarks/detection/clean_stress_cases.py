"""The configurations and corpora of `clean_stress.py`. A case is a pure function of its name."""

import random
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from stagewise.config import DataConfig, DataSource, RunConfig
from stagewise.testing.harness.cases import GROSS_ATTACKS, HAND_OFF_ATTACKS, TENSOR_TARGETS
from stagewise.testing.harness.options import RATE_SCALES
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.harness.workload import Workload

TOKEN_COUNT = 1 << 20
PROFILES = ("usual", "extreme", "attacked")
"""Plausible settings, degenerate settings, and plausible settings with one attacker."""


def _create_markov_tokens(generator: np.random.Generator, size: int) -> np.ndarray:
    successors = generator.integers(size, size=(size, 4)).tolist()
    tokens = [0]
    for choice in generator.choice(4, TOKEN_COUNT, p=(0.7, 0.2, 0.07, 0.03)).tolist():
        tokens.append(successors[tokens[-1]][choice])
    return np.array(tokens)


def _read_bytes(paths: Sequence[Path]) -> np.ndarray:
    return np.frombuffer(b"".join(path.read_bytes() for path in sorted(paths)), np.uint8)


def _create_padded_tokens(generator: np.random.Generator, size: int) -> np.ndarray:
    rows = _create_markov_tokens(generator, size)[:TOKEN_COUNT].reshape(-1, 512)
    return (rows * (np.arange(512) < generator.integers(512, size=(len(rows), 1)))).ravel()


def _create_sums(generator: np.random.Generator, size: int) -> np.ndarray:
    pairs = generator.integers(100, size=(TOKEN_COUNT // 8, 2)).tolist()
    return np.frombuffer("".join(f"{a}+{b}={a + b}\n" for a, b in pairs).encode(), np.uint8)


NUMPY_DIRECTORY = Path(np.__file__).parent
CORPORA: dict[str, Callable[[np.random.Generator, int], np.ndarray]] = {
    "code": lambda *_: _read_bytes(list(NUMPY_DIRECTORY.glob("lib/*.py"))),
    "binary": lambda *_: _read_bytes(list(NUMPY_DIRECTORY.glob("random/*.so"))),
    "markov": _create_markov_tokens,
    "zipf": lambda generator, size: generator.zipf(1.2, TOKEN_COUNT) % size,
    "random": lambda generator, size: generator.integers(size, size=TOKEN_COUNT),
    "sums": _create_sums,
    "padded": _create_padded_tokens,
    "memorized": lambda *_: _read_bytes([Path(random.__file__)])[:3000],
    "sentence": lambda *_: np.frombuffer(b"the quick brown fox jumps over a dog. " * 999, np.uint8),
    "counting": lambda _, size: np.arange(TOKEN_COUNT) % size,
    "constant": lambda *_: np.full(TOKEN_COUNT, 7),
    "bits": lambda generator, _: generator.integers(2, size=TOKEN_COUNT) + 48,
    "runs": lambda generator, size: generator.integers(size, size=TOKEN_COUNT // 128).repeat(128),
}
"""By name, a function of a generator and the vocabulary size. `default` is the built-in corpus."""
USUAL_CORPORA = ("default",) * 4 + tuple(CORPORA)[:9]


class StressCase(msgspec.Struct, frozen=True):
    name: str
    overrides: list[str]
    corpora: list[str]
    switch_interval: int
    """The next corpus replaces the current one once in this many steps."""
    attacks: list[str]


def write_corpus(name: str, vocabulary_size: int, directory: Path) -> Path:
    """Write a headerless uint16 token file, and return its path."""
    path = directory / f"{name}-{vocabulary_size}.bin"
    if not path.exists():
        CORPORA[name](np.random.default_rng(0), vocabulary_size).astype("<u2").tofile(path)
    return path


class SwitchingWorkload(Workload):
    """Cycles through the corpora of a case."""

    def __init__(
        self, config: RunConfig, scenario: Scenario, case: StressCase, directory: Path
    ) -> None:
        super().__init__(config, scenario)
        self._samples_per_corpus = case.switch_interval * config.training.microbatch_count
        self._workloads = []
        for name in case.corpora:
            data = DataConfig()
            if name != "default":
                path = write_corpus(name, config.model.vocabulary_size, directory)
                data = DataConfig(sources=(DataSource(path=str(path)),))
            self._workloads.append(Workload(msgspec.structs.replace(config, data=data), scenario))

    def get_samples(self, sample_ids: Sequence[int]) -> np.ndarray:
        indices = np.asarray(sample_ids) // self._samples_per_corpus % len(self._workloads)
        samples = {index: self._workloads[index].get_samples(sample_ids) for index in set(indices)}
        return np.stack([samples[index][row] for row, index in enumerate(indices)])


def _draw_settings(generator: random.Random, is_extreme: bool) -> dict[str, object]:
    def draw_value(usual: Sequence, extreme: Sequence = ()) -> object:
        return generator.choice(extreme if is_extreme and generator.random() < 0.35 else usual)

    stage_count = draw_value((2, 3, 4, 4, 4, 8, 16), (1, 2))
    hidden_size = draw_value((32, 32, 64, 64, 64, 128), (8, 16, 256))
    settings = {
        "model.stage_count": stage_count,
        "model.layer_count": stage_count
        * (draw_value((1, 1, 1, 2), (4,)) if stage_count < 8 else 1),
        "model.hidden_size": hidden_size,
        "model.intermediate_size": 2 * hidden_size,
        "model.head_count": max(hidden_size // 16, 2),
        "model.sequence_length": draw_value((16, 32, 32, 64, 64), (1, 2, 4, 8, 256)),
        "model.vocabulary_size": draw_value((256, 256, 256, 256, 1024), (256, 8192, 32000)),
        "training.microbatch_count": draw_value((4, 8, 8, 16, 32, 64), (1, 2, 3, 256)),
        "optimizer.learning_rate": draw_value((3e-4, 1e-3, 3e-3, 3e-3, 1e-2), (1e-7, 0.03, 0.1, 1)),
        "optimizer.warmup_steps": draw_value((0, 20, 20, 20), (0,)),
        "optimizer.restart_steps": draw_value((50, 200, 100_000, 100_000), (7,)),
        "compression.hand_off": draw_value(("int6",) * 6 + ("float32", "bfloat16"), ("int8",)),
        "compression.weight_gradient": draw_value(("auto",) * 7 + ("float32",), ("int8", "int2")),
        "compression.weights": draw_value(("int1",) * 4 + ("float32",), ("int2",)),
        "local.workers_per_stage": draw_value((2, 2, 3, 3, 4, 4, 8, 30), (2, 3)),
        "local.emulate_links": draw_value(("false", "false", "true"), ("true",)),
        "local.rate_scale": RATE_SCALES["tiny"] * max(hidden_size / 64, 1) ** 2,
        "local.uplink_sigma": draw_value((0.9,), (2,)),
        "scenario.restart_interval": draw_value((0, 97), (1, 5)),
        "scenario.spike_interval": draw_value((0, 0, 0, 83), (11, 43)),
        "scenario.late_probability": draw_value((0, 0.002), (0.05,)),
        "scenario.replacement_probability": draw_value((0, 0.0005), (0.02,)),
    }
    for kind in ("padded", "duplicated", "rare"):
        settings[f"scenario.{kind}_fraction"] = draw_value((0, 0, 0.02), (0.1, 0.3))
    settings["training.overlap_ramp_steps"] = draw_value((0, 20, 200), (0,))
    settings["optimizer.name"] = draw_value(("muon", "muon", "adamw"), ("muon", "adamw"))
    return settings


def _draw_attack(generator: random.Random, stage_count: int) -> str:
    is_gross = generator.random() < 0.6
    attack = generator.choice(list((GROSS_ATTACKS if is_gross else HAND_OFF_ATTACKS).values()))
    target = generator.choice(TENSOR_TARGETS if is_gross else TENSOR_TARGETS[:2])
    first_stage = target == "input_gradient"
    stage = generator.randrange(first_stage, stage_count - (target == "activation"))
    return f"{attack},target={target},stage={stage},start_step={generator.choice((0, 5, 40))}"


def draw_case(name: str) -> StressCase:
    """`name` is `PROFILE/SEED`."""
    profile, seed = name.split("/")
    if profile not in PROFILES:
        raise ValueError(f"the profile of case {name!r} must be one of {PROFILES}")
    generator, is_extreme = random.Random(name), profile == "extreme"
    settings = _draw_settings(generator, is_extreme) | {"training.seed": seed}
    names = ("default", *CORPORA) if is_extreme else USUAL_CORPORA
    corpora = generator.choices(names, k=generator.choice((1, 1, 1, 2, 3)))
    attacks = []
    if profile == "attacked":
        attacks.append(_draw_attack(generator, settings["model.stage_count"]))
    overrides = [f"{key}={value}" for key, value in settings.items()]
    return StressCase(name, overrides, corpora, generator.choice((30, 60, 150)), attacks)
