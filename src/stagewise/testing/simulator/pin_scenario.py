"""A simulation in which the operator pins steps, and rolls the run back beyond them."""

from stagewise.model.layout import create_layout
from stagewise.protocol.records import CheckpointPin, Commit, Rollback
from stagewise.protocol.status import RequestRollback, SetPinned
from stagewise.storage.ledger_state import LedgerState
from stagewise.testing.simulator.operations_scenarios import EpisodeSimulation
from stagewise.testing.simulator.world import ViolationError
from stagewise.training.snapshot import rebuild_state

PIN_LEAD_STEP_COUNT = 3


class PinSimulation(EpisodeSimulation):
    """Durable files rebuild each pinned step as it was first committed, after any faults."""

    async def run_episode(self) -> None:
        generator = self.world.random
        step_count = len(self.timeline.steps) + generator.randint(0, PIN_LEAD_STEP_COUNT)
        self.cluster.start_operator(SetPinned(step_count, is_pinned=True))
        await self.require_commits(PIN_LEAD_STEP_COUNT + 1)
        if generator.random() < 0.5:
            self.cluster.start_operator(RequestRollback(0))
            await self._hold_faults(generator.choice([0.3, 5.0]))
        await self._overlap_faults()
        await self.require_commits(2)
        self._check_pins()

    def _check_pins(self) -> None:
        """The expected hashes come from the commits, not from the ledger's checkpoints."""
        state, pins, commits, expected = LedgerState(), set(), [], dict[int, Commit]()
        for record in self.timeline.records:
            state.apply(record)
            if isinstance(record, CheckpointPin):
                pins.add(record.step_count)
            elif isinstance(record, Commit):
                commits.append(record)
            elif isinstance(record, Rollback):
                del commits[record.step_count :]
            expected = {key: commits[key - 1] for key in pins if 0 < key <= len(commits)} | expected
        for step_count, commit in expected.items():
            self._counts["checked_pin"] += 1
            for index, stage in enumerate(state.get_retained_stages()[step_count]):
                snapshot, *updates = map(self.durability.read_blob, stage.blob_ids)
                rebuilt = rebuild_state(create_layout(state.model, index), snapshot, updates)
                if rebuilt.weights_hash != commit.stages[index].weights_hash:
                    raise ViolationError("P2", f"the pinned step {step_count} has other weights")
