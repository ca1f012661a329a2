"""Flags, convictions and state of `StageDetector`, on the hand-offs of a briefly trained model."""

import collections
import dataclasses
import functools
import itertools

import msgspec
import pytest
import torch

from stagewise.config import ModelConfig, RunConfig
from stagewise.data.sampler import Sampler
from stagewise.testing.shares import Pipeline, transmit_gradient
from stagewise.verification.checksum_gradients import create_reader
from stagewise.verification.detector import FORMAT_VERSION, StageDetector
from stagewise.verification.opinions import Opinion

MICROBATCH_COUNT = 32
POOL_SIZE = 96
FIRST, MIDDLE, LAST = 0, 1, 3
GENERATOR = torch.Generator().manual_seed(0)


def create_noise(results, _):
    noise = torch.randn(results.shape, generator=GENERATOR)
    noise = results.mean(1, keepdim=True) + noise * results.std(1, keepdim=True)
    return noise.abs() if results.ndim == 2 else noise


CORRUPTIONS = {
    "zeros": lambda results, _: torch.zeros_like(results),
    "constant": lambda results, _: torch.full_like(results, results.std().item()),
    "noise": create_noise,
    "stale": lambda results, _: results.roll(1, 0),
    "doubled": lambda results, _: 2 * results,
    "huge": lambda results, _: 1e15 * results,
    "infinite": lambda results, _: results / 0,
}


@functools.cache
def train_pipeline(step_count, hidden_size):
    model = ModelConfig(stage_count=4, layer_count=4, hidden_size=hidden_size, sequence_length=48)
    pipeline = Pipeline(RunConfig(model=model))
    sampler = Sampler(pipeline.config)
    for step in range(step_count):
        pipeline.run_step(torch.from_numpy(sampler.get_samples(range(8 * step, 8 * step + 8))))
    return pipeline


@functools.cache
def compute_results(step_count, hidden_size, stage_index, dtype, pattern):
    """Return honest results for a pool of samples: text, or one repeated `pattern` of tokens."""
    pipeline = train_pipeline(step_count, hidden_size)
    samples = torch.from_numpy(Sampler(pipeline.config).get_samples(range(999, 999 + POOL_SIZE)))
    if pattern:
        samples[:] = torch.tensor(list(pattern)).repeat(samples.shape[1])[: samples.shape[1]]
    return pipeline.compute_share(pipeline.run_batch(samples)[stage_index], dtype)


class Stage:
    """Runs attempts on one detector. Microbatch `i` goes to worker `i % worker_count`."""

    def __init__(self, stage_index, worker_count=4, step_count=40, hidden_size=64, pattern=b""):
        self.pipeline = train_pipeline(step_count, hidden_size)
        self.get_results = functools.partial(
            compute_results, step_count, hidden_size, stage_index, pattern=pattern
        )
        self.stage_index = stage_index
        self.worker_ids = torch.arange(MICROBATCH_COUNT) % worker_count
        self.generator = torch.Generator().manual_seed(1)
        self.attempt_count = 0
        self.weight_factor = 1
        """Scales the weights that the detector sees in the stage's layers, as a spike does."""
        self.detector = self.create_detector(None)

    def create_detector(self, state):
        layout = self.pipeline.layouts[self.stage_index]
        return StageDetector(layout, self.pipeline.config, b"secret", state)

    def run_attempt(
        self, forward=None, backward=None, attackers=(0,), input_factor=1, opinion=None
    ):
        """Return the flagged microbatches. Worker 1 computes in bfloat16."""
        rows = torch.randperm(POOL_SIZE, generator=self.generator)[:MICROBATCH_COUNT]
        _, inputs, labels, gradients = self.get_results(torch.float32).operands.select_rows(rows)
        outputs = self._select_results("outputs", rows, forward, inputs, attackers)
        input_gradients = self._select_results(
            "input_gradients", rows, backward, gradients, attackers
        )
        if input_factor != 1:
            operands = self.get_results(torch.float32).operands.select_rows(rows)
            inputs = input_factor * inputs
            _, outputs, input_gradients, _ = self.pipeline.compute_share(
                operands._replace(inputs=inputs)
            )
        context = self.pipeline.create_context(self.stage_index, self.attempt_count)
        inspector = self.detector.begin_attempt(self._scale_layers(context))
        self.attempt_count += 1
        microbatches = range(MICROBATCH_COUNT)
        observations = inspector.observe_forward(
            self.worker_ids.tolist(), microbatches, inputs, outputs, labels
        )
        flagged = self.detector.seal_forward(observations)
        observations = inspector.observe_backward(observations, gradients, input_gradients)
        flagged |= self.detector.seal_backward(
            [item for item in observations if item.microbatch not in flagged]
        )
        if opinion is not None:
            self._settle_disputes(set(microbatches) - flagged, opinion)
        self.detector.end_attempt(set(microbatches) - flagged)
        return flagged

    def run_honest_attempts(self, count=3):
        for _ in range(count):
            assert self.run_attempt() == set()
        return self

    def get_share(self, worker_id):
        return set(torch.nonzero(self.worker_ids == worker_id).flatten().tolist())

    def get_convicted_ids(self):
        return sorted(item.worker_id for item in self.detector.get_convictions())

    def _scale_layers(self, context):
        replica = context.replica.clone()
        for layer in self.pipeline.layouts[self.stage_index].split_fused(replica).layers:
            for tensor in layer:
                tensor *= self.weight_factor
        return dataclasses.replace(context, replica=replica)

    def _settle_disputes(self, untainted, opinion):
        """Every reviewer returns `opinion`."""
        capacities = dict.fromkeys(self.worker_ids.tolist(), 1.0)
        self.forward_reviewer_ids = collections.defaultdict(set)
        for dispute in self.detector.open_disputes(untainted, capacities):
            while requests := dispute.create_requests():
                for reviewer_id, index in requests:
                    dispute.add_opinion(reviewer_id, index, opinion)
                    if dispute.is_forward:
                        self.forward_reviewer_ids[index].add(reviewer_id)
            self.detector.settle_dispute(dispute)

    def _select_results(self, name, rows, corrupt, references, attackers):
        results = getattr(self.get_results(torch.float32), name)
        if results is None:
            return None
        results = results[rows]
        is_bfloat16 = self.worker_ids == 1
        results[is_bfloat16] = getattr(self.get_results(torch.bfloat16), name)[rows[is_bfloat16]]
        if corrupt is not None:
            is_attacked = torch.isin(self.worker_ids, torch.tensor(attackers))
            results[is_attacked] = corrupt(results, references)[is_attacked]
        return results


@pytest.mark.parametrize("name", CORRUPTIONS)
@pytest.mark.parametrize(
    ("stage_index", "direction"),
    [(MIDDLE, "forward"), (MIDDLE, "backward"), (LAST, "forward"), (LAST, "backward")],
)
def test_gross_results_are_flagged_and_convict(stage_index, direction, name):
    stage = Stage(stage_index).run_honest_attempts()
    for _ in range(3):
        assert stage.run_attempt(**{direction: CORRUPTIONS[name]}) == stage.get_share(0)
    assert stage.get_convicted_ids() == [0]


@pytest.mark.parametrize(
    ("stage_index", "name"),
    # Without a peer, a huge output of the first stage is left to the checksum.
    [
        case
        for case in itertools.product([FIRST, MIDDLE, LAST], CORRUPTIONS)
        if case != (FIRST, "huge")
    ],
)
def test_only_worker_is_convicted_at_step_0(stage_index, name):
    stage = Stage(stage_index, worker_count=1, step_count=0)
    for _ in range(3):
        assert stage.run_attempt(CORRUPTIONS[name]) == stage.get_share(0)
    assert stage.get_convicted_ids() == [0]


@pytest.mark.parametrize(
    ("corrupt", "attempt_count"), [(CORRUPTIONS["doubled"], 2), (lambda _, inputs: inputs, 3)]
)
def test_attackers_that_fill_a_stage_and_agree_pass_nothing(corrupt, attempt_count):
    stage = Stage(MIDDLE).run_honest_attempts()
    for expected_ids in [[]] * (attempt_count - 1) + [[0, 1, 2, 3]]:
        assert len(stage.run_attempt(corrupt, attackers=range(4))) == MICROBATCH_COUNT
        assert stage.get_convicted_ids() == expected_ids


@pytest.mark.parametrize(("stage_index", "expected_ids"), [(LAST, []), (MIDDLE, [0])])
def test_confirmed_results_withdraw_outliers_but_not_violations(stage_index, expected_ids):
    stage = Stage(stage_index).run_honest_attempts()
    passed_count = 0
    for attempt_index in range(5):
        flagged = stage.run_attempt(CORRUPTIONS["doubled"], opinion=Opinion(0.0, ""))
        assert flagged <= stage.get_share(0)
        for index in stage.get_share(0) - flagged:
            assert attempt_index > 0
            assert stage.forward_reviewer_ids[index] == {1, 2, 3}
            passed_count += 1
    assert (passed_count > 0) == (stage_index == LAST)
    assert stage.get_convicted_ids() == expected_ids


@pytest.mark.parametrize(("excess", "expected_ids"), [(0.0, []), (5.0, [0])])
def test_confirmed_results_withdraw_violations_at_the_first_stage(excess, expected_ids):
    def scale_one_result(results, _):
        return torch.cat((1e6 * results[:1], results[1:]))

    stage = Stage(FIRST, worker_count=MICROBATCH_COUNT).run_honest_attempts()
    for attempt_index in range(4):
        flagged = stage.run_attempt(scale_one_result, opinion=Opinion(excess, ""))
        is_provisional = attempt_index > 0 and excess == 0
        assert flagged == (set() if is_provisional else {0})
        if is_provisional:
            assert len(stage.forward_reviewer_ids[0]) > MICROBATCH_COUNT / 3
    assert stage.get_convicted_ids() == expected_ids


@pytest.mark.parametrize(("weight_factor", "is_flagged"), [(1.1, True), (2, False)])
def test_losses_of_a_lone_worker_may_jump_only_with_the_weights(weight_factor, is_flagged):
    stage = Stage(LAST, worker_count=1).run_honest_attempts()
    stage.weight_factor = weight_factor
    for _ in range(3):
        flagged = stage.run_attempt(create_noise, opinion=Opinion(2.0, ""))
        assert flagged == (stage.get_share(0) if is_flagged else set())
    assert stage.get_convicted_ids() == []


@pytest.mark.parametrize(("worker_count", "expected_ids"), [(1, []), (2, [0])])
def test_false_losses_convict_only_if_another_worker_reviews_them(worker_count, expected_ids):
    stage = Stage(LAST, worker_count).run_honest_attempts()
    for _ in range(3):
        assert stage.run_attempt(create_noise, opinion=Opinion(2.0, "")) == stage.get_share(0)
    assert stage.get_convicted_ids() == expected_ids


@pytest.mark.parametrize("worker_count", [1, 2])
def test_large_ordinary_update_of_the_first_steps_keeps_the_loss_baseline(worker_count):
    stage = Stage(LAST, worker_count, step_count=2).run_honest_attempts()
    stage.weight_factor = 1.6  # Moves the median weight by 0.34.
    assert stage.run_attempt(create_noise) == stage.get_share(0)


@pytest.mark.parametrize("step_count", [39, 40, 41])
def test_hostile_majority_does_not_flag_the_honest_worker(step_count):
    stage = Stage(MIDDLE, step_count=step_count).run_honest_attempts()
    for _ in range(5):
        flagged = stage.run_attempt(lambda results, _: 1.3 * results, attackers=(0, 2, 3))
        assert not flagged & stage.get_share(1)


@pytest.mark.parametrize("input_factor", [0.05, 100])
@pytest.mark.parametrize("stage_index", [MIDDLE, LAST])
def test_scaling_that_passed_upstream_convicts_no_one(stage_index, input_factor):
    stage = Stage(stage_index, worker_count=1).run_honest_attempts()
    for _ in range(4):
        assert stage.run_attempt(input_factor=input_factor) == set()


@pytest.mark.parametrize("hidden_size", [64, 96])
def test_drift_passes_the_fences_and_is_convicted_by_rank(hidden_size):
    direction = torch.randn(hidden_size, generator=GENERATOR)
    stage = Stage(MIDDLE, hidden_size=hidden_size).run_honest_attempts()
    while not stage.get_convicted_ids() and stage.attempt_count < 23:
        assert not stage.run_attempt(lambda results, _: results + 0.01 * results.std() * direction)
    [conviction] = stage.detector.get_convictions()
    evidence = conviction.evidence
    assert (conviction.worker_id, evidence.check) == (0, "activation rank: drift")
    assert evidence.score >= evidence.threshold
    assert "median rank" in evidence.detail


@pytest.mark.parametrize(
    "pattern", [b"", b" ", b"ab", b"one sample, repeated in every microbatch "]
)
@pytest.mark.parametrize("stage_index", [FIRST, MIDDLE, LAST])
def test_bfloat16_worker_gains_no_evidence_on_unchanging_weights(stage_index, pattern):
    stage = Stage(stage_index, pattern=pattern).run_honest_attempts(10)
    assert all(ratio < 0.4 for _, ratio in stage.detector.get_peak_evidence().values())


@pytest.mark.parametrize("pattern", [b"\0", b"\xf0\xf1\xf2", bytes(range(128, 177))])
@pytest.mark.parametrize("stage_index", [FIRST, MIDDLE, LAST])
def test_abrupt_change_of_data_flags_nothing(stage_index, pattern):
    stage = Stage(stage_index, worker_count=1).run_honest_attempts()
    stage.get_results = functools.partial(stage.get_results, pattern=pattern)
    stage.run_honest_attempts()


def test_sample_of_only_massive_activations_passes_a_stage_that_creates_them():
    def create_massive_tokens(results, _, is_padded):
        results = results.clone()
        results[:, 0, 0] = 300 * results.norm(dim=2).mean()
        if is_padded:
            results[0, :, 0] = results[0, 0, 0]
        return results

    stage = Stage(MIDDLE)
    for is_padded in (False, False, False, True):
        create = functools.partial(create_massive_tokens, is_padded=is_padded)
        assert stage.run_attempt(create, attackers=range(4)) == set()


@pytest.mark.parametrize(("stage_index", "hidden_size"), [(FIRST, 64), (MIDDLE, 96), (LAST, 64)])
def test_restart_after_every_attempt_changes_no_state(stage_index, hidden_size):
    continuous, restarted = (Stage(stage_index, hidden_size=hidden_size) for _ in range(2))
    for corrupt in (None, None, CORRUPTIONS["doubled"], None, CORRUPTIONS["infinite"], None):
        restarted.detector = restarted.create_detector(restarted.detector.encode_state())
        assert restarted.run_attempt(corrupt) == continuous.run_attempt(corrupt)
        assert restarted.detector.encode_state() == continuous.detector.encode_state()
    assert restarted.get_convicted_ids() == [0]
    assert len(restarted.detector.encode_state()) < 400_000
    restarted.detector.forget_worker(0)
    assert restarted.get_convicted_ids() == []


def test_flagged_results_do_not_enter_the_baseline():
    states = []
    for name in ("doubled", "zeros"):
        stage = Stage(MIDDLE).run_honest_attempts()
        assert stage.run_attempt(CORRUPTIONS[name]) == stage.get_share(0)
        moments, statistics, *_ = msgspec.msgpack.decode(stage.detector.encode_state())["forward"]
        states.append((moments, statistics))
    assert states[0] == states[1]


@pytest.mark.parametrize(
    ("state", "message"),
    [
        (b"\xc1", "malformed"),
        (b"\x81\xaeformat_version\x00", "version 0"),
        (b"\x81\xaeformat_version%c" % (FORMAT_VERSION + 1), f"version {FORMAT_VERSION + 1}"),
    ],
)
def test_unreadable_state_is_refused(state, message):
    with pytest.raises(ValueError, match=message):
        Stage(MIDDLE).create_detector(state)


def test_three_malformed_replies_convict():
    stage = Stage(MIDDLE)
    for _ in range(3):
        assert stage.get_convicted_ids() == []
        stage.detector.add_malformed_strike(7, "the payload has 3 bytes")
    [conviction] = stage.detector.get_convictions()
    assert "the payload has 3 bytes" in conviction.evidence.detail


@pytest.mark.parametrize(("factor", "expected_ids"), [(1, []), (2, [9])])
def test_shadow_share_is_judged_after_later_attempts(factor, expected_ids):
    stage = Stage(MIDDLE).run_honest_attempts()
    inspector = stage.detector.begin_attempt(stage.pipeline.create_context(MIDDLE, 3))
    stage.run_honest_attempts()
    for rows in ([0, 1], [2, 3]):
        operands = stage.get_results(torch.float32).operands.select_rows(rows)
        share = stage.pipeline.compute_share(operands)
        forward = inspector.observe_forward(
            [9, 9], rows, operands.inputs, factor * share.outputs, None
        )
        backward = inspector.observe_backward(
            forward, operands.output_gradients, share.input_gradients
        )
        reader = create_reader(transmit_gradient(share, "int8", 0))
        upload = inspector.observe_upload(backward, reader, "int8")
        assert stage.detector.judge_shadow(forward, backward, upload) == (factor == 1)
    assert stage.get_convicted_ids() == expected_ids
