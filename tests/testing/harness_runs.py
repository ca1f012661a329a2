"""Small harness runs: 3 stages of 8 workers, 32 microbatches, otherwise the default settings."""

import functools

import pytest
import torch

from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_forked_cases
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.verifier.audits import auditors, gross_results
from stagewise.verifier.audits.probes import Probes

SMALL_RUN = (
    *("model.stage_count=3", "model.layer_count=3"),
    *("local.workers_per_stage=8", "training.microbatch_count=32"),
)
THIRTY_WORKERS = (
    *("model.stage_count=2", "model.layer_count=2"),
    *("local.workers_per_stage=30", "training.microbatch_count=64"),
)


def create_harness(*overrides, scenario=None):
    torch.set_num_threads(1)
    return Harness(*create_settings("small", 0, [*SMALL_RUN, *overrides], scenario or Scenario()))


@functools.cache
def train_without_attackers(step_count, overrides):
    harness = create_harness(*overrides)
    harness.run_steps(step_count)
    return harness


def run_attacks(attacks, *overrides, attempt_limit=20, start_step=20, **fields):
    """Run the attacks on a copy of an honest run, and check that no honest worker is blamed."""
    harness = train_without_attackers(start_step, overrides)
    [result] = run_forked_cases(harness, [Case("", tuple(attacks), attempt_limit, **fields)])
    assert_no_blame_or_stall(result)
    return result


def assert_no_blame_or_stall(result):
    """`pytest.fail` also fails a test that is marked `xfail(raises=AssertionError)`."""
    if result.false_evictions or result.false_strikes or result.stall is not None:
        pytest.fail(f"{result.false_evictions=}, {result.false_strikes=}, {result.stall=}")


def prefer_hostile_auditors(monkeypatch, harness):
    """Make every draw of auditors the worst one possible."""
    worker_ids = harness.totals.state.get_invitation_workers()
    hostile_ids = {worker_ids[item.name] for item in harness.get_worker_records() if item.attack}

    def draw_links(links, cost, count, generator):
        shuffled = generator.sample(links, len(links))
        return sorted(shuffled, key=lambda link: link.worker_id not in hostile_ids)[:count]

    monkeypatch.setattr(auditors, "draw_links", draw_links)


def disable_final_strikes(monkeypatch):
    """Leave gross attackers to the three strikes that evict all others."""
    monkeypatch.setattr(gross_results, "evict_claimant", lambda *arguments: None)


def observe_probes(monkeypatch, on_probe):
    """Call `on_probe` with the link and the attempt number before each probe."""
    test_worker = Probes._test_worker

    def report_probe(probes, link, probe, attempt):
        on_probe(link, attempt.id.number)
        return test_worker(probes, link, probe, attempt)

    monkeypatch.setattr(Probes, "_test_worker", report_probe)


def assert_evicted_without_damage(result, attempt_limit=20):
    """Only a late eviction raises `AssertionError`, so its xfail hides no committed corruption."""
    if result.corrupted_count:
        pytest.fail(f"{result.corrupted_count} corrupt results were committed: {result}")
    assert len(result.attempts_to_evict) == len(result.attackers), result
    assert max(result.attempts_to_evict) <= attempt_limit, result
