"""Workers with too little memory for the end stages. Real processes."""

import sys

from stagewise.deployment.ledger.quorum_read import read_current_state
from stagewise.deployment.run_directory import RunDirectory
from stagewise.model.layout import create_layout
from stagewise.worker.memory import estimate_host_bytes
from tests.cluster import invoke_command
from tests.deployment import machines as machines_module
from tests.deployment.machines import Machines

LIMITED_WORKER = """
import runpy
from stagewise.worker import device
device.measure_usable_memory = lambda: device._measure_program_bytes() + {}
runpy.run_module("stagewise", run_name="__main__")
"""


def test_workers_that_fit_only_the_middle_stage_work_there_and_vote_only_if_drawn(
    tmp_path, monkeypatch
):
    overrides = "model.stage_count=3", "model.layer_count=3", "scheduling.participation=1"
    with Machines(tmp_path, 1, *overrides) as machines:
        machines.start_run()
        run_directory = RunDirectory(machines.operator)
        size = estimate_host_bytes(create_layout(run_directory.read_config().model, 1), False)
        with monkeypatch.context() as context:
            command = [sys.executable, "-c", LIMITED_WORKER.format(size)]
            context.setattr(machines_module, "STAGEWISE_COMMAND", command)
            for index in range(3):
                machines.start_worker(f"small-{index}", machines.create_invitation())
        machines.wait_for_status(lambda status: len(status["workers"]) == 3)
        for index in (0, 2):
            invitation = invoke_command("invite", machines.operator, f"--stage={index}")
            machines.start_worker(f"large-{index}", invitation.strip())
        status = machines.wait_for_status(
            lambda status: all(worker["committed_step_count"] for worker in status["workers"])
        )
        assert [worker["stage_index"] for worker in status["workers"][:3]] == [1, 1, 1]
        state = read_current_state(run_directory)
        assert sorted(state.guest_assignments.values()) == [0, 2]
        assert set(state.voters[1].worker_ids) == {0, 1, 2} - state.guest_assignments.keys()
