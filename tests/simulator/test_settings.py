"""Settings change in every phase of a step, and reach only some run files."""

import pytest

from stagewise.storage import record_rules
from stagewise.storage.ledger_state import LedgerState
from stagewise.testing.simulator import faults
from stagewise.testing.simulator.simulation import TRIGGER_LABELS, Simulation
from stagewise.testing.simulator.world import ViolationError

pytestmark = pytest.mark.usefixtures("single_thread")


class SettingsSimulation(Simulation):
    async def run_episodes(self):
        self.start_machines()
        for fault in (self.injector.send_settings, self.injector.edit_run_files):
            await self.require_commits(2)
            await self._inject_fault(fault, TRIGGER_LABELS)
            await self.require_commits(2)
        self.injector.save_images()
        await self._overlap_faults()
        await self.require_commits(2)


@pytest.mark.parametrize("seed", range(8))
def test_all_stages_change_their_settings_at_one_step(seed):
    assert SettingsSimulation(seed).run().counts["Settings"] >= 2


def test_reference_finds_verifiers_that_use_their_own_run_files(monkeypatch):
    monkeypatch.delitem(faults._SETTING_CHOICES, "training.max_steps_in_flight")
    monkeypatch.setattr(LedgerState, "resolve_config", lambda self, config: config)
    monkeypatch.setattr(record_rules, "_validate_settings_hash", lambda state, settings_hash: None)
    with pytest.raises(ViolationError, match=r"P1: .* the change of"):
        SettingsSimulation(0).run()
