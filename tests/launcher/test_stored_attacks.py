from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.attackers import AttackPlan, read_attack_plan, write_attack_plan
from stagewise.testing.attack import parse_attack_spec


def test_adversary_of_an_earlier_release_is_replaced(tmp_path):
    run_directory = RunDirectory(tmp_path)
    write_attack_plan(
        run_directory, AttackPlan(attacks={"worker-0-0": "shrink,start_step=9,size=2"})
    )
    assert parse_attack_spec(read_attack_plan(run_directory).attacks["worker-0-0"]).start_step == 9
