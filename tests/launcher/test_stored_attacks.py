import pytest

from stagewise.config import RunConfig
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.attackers import (
    AttackPlan,
    extend_attack_plan,
    read_attack_plan,
    write_attack_plan,
)


def test_adversary_of_an_earlier_release_is_refused_with_its_file(tmp_path):
    run_directory = RunDirectory(tmp_path)
    write_attack_plan(
        run_directory, AttackPlan(attacks={"worker-0-0": "shrink,start_step=9,size=2"})
    )
    with pytest.raises(DeploymentError, match=r"attacks\.json.*unknown attack 'shrink'"):
        extend_attack_plan(read_attack_plan(run_directory), (), RunConfig())
