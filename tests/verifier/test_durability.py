"""When the stages write their snapshots."""

from types import SimpleNamespace
from unittest import mock

from stagewise.config import ClusterConfig, ModelConfig, RunConfig
from stagewise.model.layout import create_layout
from stagewise.protocol.records import Placement
from stagewise.verifier.durability import StageStorage


def list_first_snapshot_versions(addresses: tuple[str, ...]) -> list[int]:
    count = len(addresses)
    model = ModelConfig(stage_count=count, layer_count=count)
    config = RunConfig(model=model, cluster=ClusterConfig(verifiers=addresses))
    placements = [Placement(f"verifier-{index}", None) for index in range(count)]

    def is_due(stage_index: int, version: int) -> bool:
        storage = StageStorage(mock.Mock(), config, create_layout(model, stage_index), mock.Mock())
        stages = [SimpleNamespace(version=version, snapshot_version=1)] * count
        ledger = SimpleNamespace(stages=stages, placements=placements, attempt_count=version)
        return storage.is_snapshot_due(ledger)

    return [
        next(version for version in range(1, 64) if is_due(index, version))
        for index in range(count)
    ]


def test_snapshots_on_separate_machines_are_simultaneous():
    assert list_first_snapshot_versions(("a:1", "b:1", "c:1", "d:1")) == [32, 32, 32, 32]


def test_snapshots_on_one_machine_are_staggered():
    assert list_first_snapshot_versions(("a:1", "a:2", "a:3", "a:4")) == [32, 24, 16, 8]
    assert list_first_snapshot_versions(("a:1", "b:1", "a:2", "b:2")) == [32, 32, 16, 16]
