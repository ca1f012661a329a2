"""`Run.create_invitations` with unchecked arguments, and from several threads."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import stagewise
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import InvitationBatch
from tests.deployment.machines import Machines


def test_ledger_has_each_valid_batch_once(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        run = stagewise.Run(machines.operator)
        for name, value in (("label", ["forum", "2"]), ("stage_index", 0.0), ("count", 1.0)):
            with pytest.raises(stagewise.RunError, match=name):
                run.create_invitations(**{name: value})
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda _: run.create_invitations(stage_index=np.int64(0)), range(16)))
        assert len(run.list_invitations()) == 16
        with open_ledger(RunDirectory(machines.operator)) as ledger:
            records = [entry.decode_record() for entry in ledger.iterate_entries()]
        assert sum(isinstance(record, InvitationBatch) for record in records) == 16
