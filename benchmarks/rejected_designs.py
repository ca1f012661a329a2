"""Node hooks that replace a design choice with its rejected alternative, to measure both.

python benchmarks/multi_machine.py ... --hook rejected_designs:store_full_state
"""

from types import SimpleNamespace

from stagewise.verifier.capacity import CapacityModel

from stagewise.verifier.durability import StageStorage


def store_full_state(*_: object) -> None:
    """Store a snapshot before every commit, as the first step does, and no update log."""
    store_step = StageStorage.store_step

    async def store_snapshot_step(storage: StageStorage, ledger, *arguments):
        ledger_without_stages = SimpleNamespace(
            attempt_count=ledger.attempt_count,
            placements=ledger.placements,
            stages=[None] * len(ledger.stages),
        )
        return await store_step(storage, ledger_without_stages, *arguments)

    StageStorage.store_step = store_snapshot_step


def use_equal_shares(*_: object) -> None:
    """Give every selected worker the same share, whatever its link."""
    CapacityModel.compute_capacities = lambda _, links: dict.fromkeys(links, 1.0)
