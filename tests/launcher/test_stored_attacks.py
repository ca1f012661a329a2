from stagewise.adversaries.specification import parse_attack_spec
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.attackers import AttackPlan, read_attack_plan, write_attack_plan


def test_adversary_of_an_earlier_release_is_replaced(tmp_path):
    run_directory = RunDirectory(tmp_path)
    write_attack_plan(
        run_directory, AttackPlan(attacks={"worker-0-0": "shrink,start_step=9,size=2"})
    )
    assert parse_attack_spec(read_attack_plan(run_directory).attacks["worker-0-0"]).start_step == 9


def test_key_of_an_earlier_release_is_omitted_from_a_built_in_only(tmp_path):
    run_directory = RunDirectory(tmp_path)
    attacks = {"built-in": "scale,suspends=False,factor=2", "custom": "own:Negate,suspends=False"}
    write_attack_plan(run_directory, AttackPlan(attacks=attacks))
    assert read_attack_plan(run_directory).attacks == attacks | {"built-in": "scale,factor=2"}
