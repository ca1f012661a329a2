"""Gives every simulated scenario the same attacker."""

from stagewise.adversaries.specification import parse_attack_spec, place_attacks
from stagewise.testing.simulator import scenario


def force_attack(monkeypatch, attack):
    """The only attacker is in the last stage, and audits its peers honestly."""

    def place_one_attack(specs, stage_count, *arguments):
        spec = parse_attack_spec(f"{attack},stage={stage_count - 1},reviewer=honest")
        return place_attacks([spec], stage_count, *arguments)

    monkeypatch.setattr(scenario, "place_attacks", place_one_attack)
