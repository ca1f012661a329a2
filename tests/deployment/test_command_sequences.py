"""Random sequences of the operator's procedures, with interruptions, against `OperatorModel`.

A seed fixes the procedures and their interruptions, but not the timing of the steps. For more:

    SEQUENCE_SEEDS=100 pytest -n 4 --dist load tests/deployment/test_command_sequences.py
"""

import os
import random
import sys

import pytest

from tests.deployment.interrupted_deployment import InterruptedDeployment
from tests.deployment.operator_model import OperatorModel

PROCEDURE_NAMES = (
    "pause_run",
    "resume_run",
    "pin_step",
    "unpin_step",
    "roll_back",
    "create_backup",
    "restore_backup",
    "invite_volunteer",
    "enrol_volunteer",
    "evict_worker",
    "revoke_invitation",
    "add_verifier",
    "request_removal",
    "remove_verifier",
    "rotate_credentials",
    "interrupt_next_phase",
    "start_next_phase",
)
EXTRA_PROCEDURE_COUNT = 8
FINAL_PROCEDURE_NAMES = "check_admissions", "resume_run", "abandon_next_phase"


@pytest.mark.skipif(sys.platform != "linux", reason="needs loopback aliases")
@pytest.mark.parametrize("seed", range(int(os.environ.get("SEQUENCE_SEEDS", 2))))
def test_steps_pins_bans_and_copies_outlast_every_procedure(tmp_path, seed):
    generator = random.Random(seed)
    names = [*PROCEDURE_NAMES, *generator.choices(PROCEDURE_NAMES, k=EXTRA_PROCEDURE_COUNT)]
    generator.shuffle(names)
    with InterruptedDeployment(tmp_path, generator) as deployment:
        model = OperatorModel(deployment)
        for index, name in enumerate((*names, *FINAL_PROCEDURE_NAMES)):
            print(f"# {index}: {name}")
            generator.seed(f"{seed} {index}")  # A procedure's draws can depend on the timing.
            getattr(model, name)()
            model.check_facts()
