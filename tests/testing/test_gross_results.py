"""One gross result evicts an attacker, and no worker that runs the honest program."""

import random

import numpy as np
import pytest

from stagewise.adversaries.base import WithheldResultError
from stagewise.adversaries.engine import AttackingEngine
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection import worker_states
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.limits import FeatureSamples
from stagewise.detection.gross.uploads import UploadTest
from stagewise.detection.state import decode_state
from stagewise.detection.worker_states import BACKOFF_FACTOR
from stagewise.model.checked_channels import HAND_OFF_CHANNEL_COUNT
from stagewise.protocol.worker import Backward, Forward, LinkSample, Tensors
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_case
from stagewise.transport.link import LinkProfile
from stagewise.verifier.audits import gross_results
from stagewise.verifier.tasks import StageTasks
from stagewise.worker.attempt import WorkerAttempt
from stagewise.worker.engine import Engine
from stagewise.worker.uploads import read_upload_part
from tests.testing.harness_runs import assert_evicted_without_damage, create_harness, run_attacks
from tests.worker.test_gross_results import create_unreachable_limits

FOUR_WORKERS = (
    *("local.workers_per_stage=4", "training.microbatch_count=16", "local.emulate_links=false"),
)
LATE_SECONDS = 8.0
ONE_TRY = "reviewer=honest,max_strike_count=1"
GROSS_RESULTS = [
    "noise,target=activation,stage=0",
    "stale,target=activation,stage=1",
    "scale,factor=2,target=input_gradient,stage=1",
    "noise,target=input_gradient,stage=2",
    "constant,value=1,target=loss,stage=2",
    "noise,target=weight_gradient,stage=0",
    "zeros,target=weight_gradient,stage=1",
    "scale,factor=2,target=weight_gradient,stage=2",
]


def assert_final_strike(result):
    assert_evicted_without_damage(result)
    assert [attacker.evidence.check for attacker in result.attackers] == ["gross"]


@pytest.mark.parametrize("attack", GROSS_RESULTS)
def test_p4_attacker_that_stops_after_one_gross_result_is_evicted(attack):
    result = run_attacks([f"{attack},{ONE_TRY}"], *FOUR_WORKERS, start_step=6, attempt_limit=8)
    assert_final_strike(result)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a memory fault sends the same bytes")
def test_p4_one_gross_result_with_the_true_digest_evicts():
    attack = f"noise,target=weight_gradient,sends_true_digests=true,stage=1,{ONE_TRY}"
    assert_final_strike(run_attacks([attack], *FOUR_WORKERS, start_step=6, attempt_limit=8))


@pytest.mark.parametrize("attack", [GROSS_RESULTS[0], GROSS_RESULTS[2], GROSS_RESULTS[7]])
def test_p4_gross_result_evicts_at_step_0_without_routine_audits(attack):
    overrides = *FOUR_WORKERS, "verification.audit_fraction=0"
    assert_final_strike(
        run_attacks([f"{attack},{ONE_TRY}"], *overrides, start_step=0, attempt_limit=8)
    )


@pytest.mark.parametrize("stage_index", range(3))
def test_p4_gross_upload_evicts_with_relays(stage_index):
    overrides = *FOUR_WORKERS, "training.microbatch_count=8", "local.relays_per_stage=1"
    attack = f"noise,target=weight_gradient,stage={stage_index},{ONE_TRY}"
    assert_final_strike(run_attacks([attack], *overrides, start_step=2, attempt_limit=4))


class QuietErrorThenZeros:
    """The vote on its first activation ends before that on any other."""

    reviewer, max_strike_count = "honest", 1
    has_attacked = False

    def corrupt_activation(self, output, context):
        factor = 0.0 if self.has_attacked else 1.05
        self.has_attacked = True
        output[0] *= factor
        output[1:] = 0
        return output


def test_p4_quiet_error_does_not_hide_a_later_gross_result():
    attack = f"{__name__}:QuietErrorThenZeros,stage=1"
    assert_final_strike(run_attacks([attack], *FOUR_WORKERS, start_step=6, attempt_limit=8))


@pytest.mark.parametrize(
    "keys",
    [
        "target=loss,stage=2,bit=30",
        "target=loss,stage=2,bit=29",
        "target=weight_gradient,stage=1,bit=30,sends_true_digests=true",
    ],
)
def test_p9_bit_that_flips_after_the_test_gives_one_strike(keys):
    attack = f"changed_bit,max_count=1,{keys}"
    result = run_attacks([attack], *FOUR_WORKERS, start_step=6, attempt_limit=8)
    assert (result.attempts_to_evict, result.corrupted_count) == ([], 0)


def flip_one_bit(harness, keys):
    """Return the highest strike count and the evictions after one worker has flipped one bit."""
    spec = parse_attack_spec(f"changed_bit,max_count=1,{keys}")
    harness.cluster.list_workers(spec.stage)[0].start_attack(spec, {})
    harness.run_steps(harness.totals.step_count + 4)
    return max(harness.totals.strike_counts), harness.totals.state.evictions


@pytest.mark.parametrize(
    "keys",
    ["target=activation,stage=1", "target=input_gradient,stage=1", "target=loss,stage=2,bit=29"],
)
@pytest.mark.parametrize("relay_count", [0, 1])
def test_p9_bit_that_flips_in_an_unusual_result_gives_one_strike(monkeypatch, keys, relay_count):
    with create_harness(*FOUR_WORKERS, f"local.relays_per_stage={relay_count}") as harness:
        monkeypatch.setattr(
            FeatureSamples, "compute_limits", lambda *_: create_unreachable_limits()
        )
        harness.run_steps(2)
        assert flip_one_bit(harness, keys) == (1, {})


class ChangedWords:
    """Replaces 7 words of one payload, after the worker's test."""

    reviewer, tests_results, sends_true_digests = "honest", True, True

    def __init__(self):
        self.generator, self.has_failed = random.Random(0), False

    def change_words(self, payloads, context):
        if self.has_failed or not payloads[0]:
            return payloads
        self.has_failed, words = True, np.frombuffer(payloads[0], np.uint8).copy()
        for start in [0, *self.generator.sample(range(0, len(words) - 4, 4), 6)]:
            words[start : start + 4] = 0x7F
        return [words.tobytes(), *payloads[1:]]


class ChangedOutputWords(ChangedWords):
    """The checksum has the error too."""

    sends_true_digests = False
    edit_activation = edit_loss = ChangedWords.change_words


class ChangedUploadWords(ChangedWords):
    edit_weight_gradient = ChangedWords.change_words


class ChangedGradientWords(ChangedUploadWords):
    """The digest has the error too."""

    sends_true_digests = False


@pytest.mark.parametrize(
    "fault",
    ["ChangedOutputWords,stage=1", "ChangedOutputWords,stage=2", "ChangedUploadWords,stage=1"],
)
def test_p9_several_words_that_change_in_an_unusual_result_give_one_strike(monkeypatch, fault):
    with create_harness(*FOUR_WORKERS, "training.microbatch_count=8") as harness:
        harness.run_steps(2)
        limits = create_unreachable_limits()
        monkeypatch.setattr(FeatureSamples, "compute_limits", lambda *_: limits)
        spec = parse_attack_spec(f"{__name__}:{fault}")
        harness.cluster.list_workers(spec.stage)[0].start_attack(spec, {})
        harness.run_steps(5)
    assert (max(harness.totals.strike_counts), harness.totals.state.evictions) == (1, {})


def test_p9_gross_uploads_are_committed_and_one_error_in_them_gives_one_strike(monkeypatch):
    """Every upload is gross, and the repetition of one worker has the same error."""
    monkeypatch.setattr(UploadTest, "is_gross", lambda *_: True)
    with create_harness(*FOUR_WORKERS, "training.microbatch_count=8") as harness:
        harness.run_steps(2)
        state = decode_state(harness.cluster.read_blob(harness.totals.state.detectors[1]))
        assert not state.records
        spec = parse_attack_spec(f"{__name__}:ChangedGradientWords,stage=1")
        harness.cluster.list_workers(1)[0].start_attack(spec, {})
        harness.run_steps(5)
    assert (max(harness.totals.strike_counts), harness.totals.state.evictions) == (1, {})


class LateUpload:
    reviewer, tests_results = "honest", True

    def corrupt_weight_gradient(self, gradients, context):
        context.sleep(LATE_SECONDS)
        return gradients


def run_late_upload(attack, *overrides):
    """Return the evictions. The links' delay keeps the number of steps small."""
    with create_harness(*FOUR_WORKERS, "training.microbatch_count=8", *overrides) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(1e9, 1e9, 0.2)
        harness.run_steps(2)
        spec = parse_attack_spec(f"{__name__}:{attack},stage=1")
        harness.cluster.list_workers(1)[0].start_attack(spec, {})
        end_time = harness.virtual_seconds + LATE_SECONDS + 5
        harness.run_until(lambda: harness.virtual_seconds > end_time)
    return harness.totals.state.evictions


@pytest.mark.parametrize("changed_part", ["weights", "hand_offs"])
def test_p9_memory_fault_of_a_trusted_node_evicts_no_late_worker(monkeypatch, changed_part):
    examine_upload, examined = gross_results.examine_upload, []

    def change_memory(tasks, upload, can_fetch=False):
        examined.append(upload)
        if changed_part == "weights":
            weights = tasks.upload_test._checksum._weights.values()
            next(item for item in weights if item.ndim > 1)[0, 0] *= 2.0**32
        else:
            work, codec = upload.share[0], tasks.codecs.hand_off
            values = codec.decode([work.output_gradient])
            values[0, 0] *= 2.0**16
            [work.output_gradient] = codec.encode(values)
        examine_upload(tasks, upload, can_fetch)

    monkeypatch.setattr(gross_results, "examine_upload", change_memory)
    assert run_late_upload("LateUpload") == {} and examined


def test_upload_that_is_withheld_without_cause_gives_a_failure(monkeypatch):
    with create_harness(*FOUR_WORKERS, "training.microbatch_count=8") as harness:
        attacker = harness.cluster.list_workers(1)[0].attacker
        monkeypatch.setattr(
            Engine, "_must_withhold_upload", lambda engine, *_: engine._attacker is attacker
        )
        harness.run_steps(3)
        state = decode_state(harness.cluster.read_blob(harness.totals.state.detectors[1]))
    [record] = state.records.values()
    assert record.backoff_length and not record.strike_attempts


def test_p9_bit_that_flips_in_the_losses_of_alternating_data_gives_one_strike(tmp_path):
    """The losses of the separators are below the limits, which are those of all tokens."""
    tokens = np.random.default_rng(0).integers(ord("0"), ord("9") + 1, size=200_000)
    tokens[1::2] = ord(",")
    np.save(path := tmp_path / "tokens.npy", tokens.astype("<u2"))
    overrides = "model.stage_count=2", "model.layer_count=2", f'data.sources=[{{path="{path}"}}]'
    with create_harness(*FOUR_WORKERS, *overrides) as harness:
        harness.run_steps(40)
        assert flip_one_bit(harness, "target=loss,stage=1,bit=29") == (1, {})


def test_p4_attacker_is_evicted_although_the_true_result_is_unusual(monkeypatch):
    with create_harness(*FOUR_WORKERS) as harness:
        monkeypatch.setattr(
            FeatureSamples, "compute_limits", lambda *_: create_unreachable_limits()
        )
        harness.run_steps(2)
        spec = parse_attack_spec(f"{GROSS_RESULTS[1]},{ONE_TRY}")
        harness.cluster.list_workers(1)[0].start_attack(spec, {})
        assert_final_strike(run_case(harness, Case("", (), 8)))


@pytest.mark.parametrize("task_type", [Forward, Backward])
@pytest.mark.parametrize("relay_count", [0, 1])
def test_p9_operand_that_changes_in_the_queue_gives_no_strike(monkeypatch, task_type, relay_count):
    """The changed operand is not finite, on both back ends."""
    execute_batch, changed_tasks = AttackingEngine.execute_batch, []

    def change_operand(engine, batch):
        task = batch[0]
        is_target = isinstance(task, task_type) and engine.codecs.layout.stage_index == 1
        if is_target and task.limits and not changed_tasks:
            changed_tasks.append(task)
            task.get_hand_offs()[0] = b"\xff" * len(task.get_hand_offs()[0])
        return execute_batch(engine, batch)

    monkeypatch.setattr(AttackingEngine, "execute_batch", change_operand)
    with create_harness(*FOUR_WORKERS, f"local.relays_per_stage={relay_count}") as harness:
        harness.run_steps(8)
    assert changed_tasks and not any(harness.totals.strike_counts)


class ScaledLaterChannels:
    reviewer, max_strike_count = "honest", 1

    def corrupt_activation(self, output, context):
        output[..., HAND_OFF_CHANNEL_COUNT:] *= 1000
        return output


def test_p4_activation_that_is_scaled_in_later_channels_evicts():
    overrides = *FOUR_WORKERS, "model.hidden_size=256", "training.microbatch_count=8"
    attack = f"{__name__}:ScaledLaterChannels,stage=1"
    assert_final_strike(run_attacks([attack], *overrides, start_step=2, attempt_limit=4))


class ScaledTokens:
    reviewer, max_strike_count = "honest", 1

    def corrupt_input_gradient(self, gradient, context):
        gradient[:, : gradient.shape[1] // 2 - 1] *= 100
        return gradient


def test_p4_gradient_that_is_scaled_in_under_half_of_its_tokens_evicts():
    attack = f"{__name__}:ScaledTokens,stage=2"
    assert_final_strike(run_attacks([attack], *FOUR_WORKERS, start_step=6, attempt_limit=8))


def test_p4_gross_result_evicts_directly_after_a_restart_of_the_verifiers():
    with create_harness(*FOUR_WORKERS, "training.microbatch_count=8") as harness:
        harness.run_steps(3)
        for machine in harness.cluster.verifiers:
            machine.kill_process()
            machine.schedule_start(0.5)
        spec = parse_attack_spec(f"noise,target=activation,stage=1,{ONE_TRY}")
        harness.cluster.list_workers(1)[0].start_attack(spec, {})
        assert_final_strike(run_case(harness, Case("", (), 8)))


def test_p9_quiet_error_gives_one_strike():
    attack = f"jitter,size=0.05,stage=1,{ONE_TRY}"
    result = run_attacks([attack], *FOUR_WORKERS, start_step=6, attempt_limit=8)
    assert (result.attempts_to_evict, result.corrupted_count) == ([], 0)


def test_p9_gross_device_faults_of_six_attempts_evict_no_worker():
    """A probe has no limits, so it can give a first strike."""
    with create_harness(*FOUR_WORKERS, "local.workers_per_stage=6") as harness:
        harness.run_steps(6)
        for fault in (GROSS_RESULTS[0], GROSS_RESULTS[2], GROSS_RESULTS[7]):
            spec = parse_attack_spec(f"{fault},reviewer=honest")
            harness.cluster.list_workers(spec.stage)[0].alter_results(spec)
        harness.run_steps(12)
    assert (
        max(harness.totals.strike_counts, default=0) <= 1 and harness.totals.state.evictions == {}
    )


@pytest.mark.parametrize(
    "reply", [LinkSample(b""), Tensors([bytes(2**16)])], ids=["wrong_type", "oversized"]
)
def test_reply_that_the_connection_refuses_gives_a_strike(monkeypatch, reply):
    execute_batch = AttackingEngine.execute_batch
    with create_harness(*FOUR_WORKERS) as harness:
        worker = harness.cluster.list_workers(1)[0]

        def replace_outputs(engine, batch):
            if engine._attacker is worker.attacker and isinstance(batch[0], Forward):
                return [reply] * len(batch)
            return execute_batch(engine, batch)

        monkeypatch.setattr(AttackingEngine, "execute_batch", replace_outputs)
        harness.run_steps(3)
    worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]
    assert set(harness.totals.state.worker_records) == {worker_id}
    assert max(harness.totals.strike_counts) >= 1


def test_p9_slow_repetition_of_an_unusual_result_gives_one_worker_the_shortest_backoff(monkeypatch):
    """Every worker that gets microbatch 0 of attempt 8 with limits takes 5 s longer."""
    verify_results = AttackingEngine._verify_results
    request_forward, unusual_inputs, slow_workers = StageTasks.request_forward, set(), []

    def mark_input(tasks, work_items):
        if tasks.attempt.number == 8 and tasks.codecs.layout.stage_index == 1:
            unusual_inputs.update(work.input for work in work_items if work.microbatch == 0)
        return request_forward(tasks, work_items)

    def find_marked_results(test, operands, results, limits, tolerance=0.0):
        if limits is None or operands.output_gradients is not None:
            return []
        return [key for key, item in enumerate(operands.inputs) if item in unusual_inputs]

    def verify_slowly(engine, *arguments, **keywords):
        slow_workers.append(engine._attacker)
        engine._attacker._sleep(5.0)
        verify_results(engine, *arguments, **keywords)

    monkeypatch.setattr(StageTasks, "request_forward", mark_input)
    monkeypatch.setattr(HandOffTest, "find_gross_results", find_marked_results)
    monkeypatch.setattr(AttackingEngine, "_verify_results", verify_slowly)
    monkeypatch.setattr(worker_states, "MIN_BACKOFF_ATTEMPTS", 200)
    with create_harness(*FOUR_WORKERS[:2]) as harness:
        harness.run_steps(8)
        end_time = harness.virtual_seconds + 8
        harness.run_until(lambda: harness.virtual_seconds > end_time)
        state = decode_state(harness.cluster.read_blob(harness.totals.state.detectors[1]))
    [record] = state.records.values()
    assert len(slow_workers) == 1
    assert (record.strike_attempts, record.backoff_length) == ((), 200 // BACKOFF_FACTOR)


class UndeliveredZeros:
    """Sends zeros as its upload, after `seconds`."""

    reviewer, max_strike_count = "honest", 1

    def __init__(self, seconds=0.0):
        self.seconds = seconds

    def corrupt_weight_gradient(self, gradients, context):
        context.sleep(self.seconds)
        return {name: item.fill_(0) for name, item in gradients.items()}


@pytest.mark.parametrize("seconds", [0.0, 4.0], ids=["incomplete", "late"])
def test_p4_undelivered_upload_of_zeros_evicts(monkeypatch, seconds):
    def withhold_zeros(upload, *arguments):
        if not (seconds or any(upload.payload)):
            raise WithheldResultError
        return read_upload_part(upload, *arguments)

    monkeypatch.setattr("stagewise.worker.attempt.read_upload_part", withhold_zeros)
    overrides = "local.workers_per_stage=5", 'compression.weight_gradient="float32"'
    attack = f"{__name__}:UndeliveredZeros,{seconds=},stage=1"
    result = run_attacks(
        [attack], *overrides, "scenario.attacker_links=fastest", start_step=3, attempt_limit=8
    )
    assert_final_strike(result)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the test needs the whole upload")
def test_p4_incomplete_upload_of_noise_evicts(monkeypatch):
    def withhold_parts(attempt, *arguments):
        if attempt.executor.attacker.is_hostile:
            raise WithheldResultError
        return fetch_upload(attempt, *arguments)

    fetch_upload = WorkerAttempt.fetch_upload
    monkeypatch.setattr(WorkerAttempt, "fetch_upload", withhold_parts)
    overrides = "local.workers_per_stage=5", 'compression.weight_gradient="float32"'
    attack = f"noise,target=weight_gradient,stage=1,{ONE_TRY}"
    result = run_attacks(
        [attack], *overrides, "scenario.attacker_links=fastest", start_step=3, attempt_limit=4
    )
    assert_final_strike(result)


class ReplacedPayload:
    """Replaces a payload by zeros after the worker's test, `count_limit` times."""

    reviewer, tests_results, sends_true_digests = "honest", True, True
    is_single_target = True

    def __init__(self, count_limit=1):
        self.remaining_count = count_limit

    def replace_payload(self, payloads, context):
        if not (self.remaining_count and payloads[0]):
            return payloads
        self.remaining_count -= 1
        return [bytes(len(payloads[0])), *payloads[1:]]

    edit_activation = edit_loss = edit_input_gradient = edit_weight_gradient = replace_payload


@pytest.mark.parametrize(
    ("keys", "relay_count"),
    [
        ("target=activation,stage=1", 0),
        ("target=input_gradient,stage=1", 1),
        ("target=loss,stage=2", 0),
        ("target=weight_gradient,stage=1", 0),
    ],
)
def test_p9_fault_in_most_tokens_after_the_test_gives_one_strike(keys, relay_count):
    overrides = "training.microbatch_count=8", f"local.relays_per_stage={relay_count}"
    with create_harness(*FOUR_WORKERS, *overrides) as harness:
        spec = parse_attack_spec(f"{__name__}:ReplacedPayload,{keys}")
        harness.cluster.list_workers(spec.stage)[0].start_attack(spec, {})
        harness.run_steps(4)
    assert (max(harness.totals.strike_counts), harness.totals.state.evictions) == (1, {})


@pytest.mark.parametrize("target", ["activation", "weight_gradient"])
def test_p4_attacker_whose_results_contradict_their_hashes_is_evicted(target):
    attack = f"{__name__}:ReplacedPayload,count_limit=1000,{target=!s},stage=1"
    overrides = *FOUR_WORKERS, "training.microbatch_count=8"
    assert_evicted_without_damage(run_attacks([attack], *overrides, start_step=0, attempt_limit=20))


class LateReplacedUpload(ReplacedPayload):
    def edit_weight_gradient(self, payloads, context):
        if self.remaining_count:
            context.sleep(LATE_SECONDS)
        return self.replace_payload(payloads, context)


def test_p4_late_upload_that_contradicts_its_digest_gives_one_strike():
    with create_harness(*FOUR_WORKERS, "training.microbatch_count=8") as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(1e9, 1e9, 0.2)
        harness.run_steps(2)
        spec = parse_attack_spec(f"{__name__}:LateReplacedUpload,target=weight_gradient,stage=1")
        harness.cluster.list_workers(1)[0].start_attack(spec, {})
        end_time = harness.virtual_seconds + LATE_SECONDS + 5
        harness.run_until(lambda: harness.virtual_seconds > end_time)
    assert (max(harness.totals.strike_counts, default=0), harness.totals.state.evictions) == (1, {})


class FaultOnBothBackEnds:
    """Multiplies activations by `factor`, except in the small stage of the self-test."""

    reviewer, tests_results, checks_results, max_strike_count = "honest", True, True, 1

    def __init__(self, factor):
        self.factor, self.layout = float(factor), None

    def corrupt_activation(self, output, context):
        self.layout = self.layout or context.layout
        return output * self.factor if context.layout is self.layout else output


EQUALS_A_FORGERY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a forger sends the same bytes"
)


@pytest.mark.parametrize("factor", ["inf", pytest.param("0", marks=EQUALS_A_FORGERY)])
def test_p9_equal_gross_fault_on_both_back_ends_gives_one_strike(factor):
    with create_harness(*FOUR_WORKERS, "training.microbatch_count=8") as harness:
        spec = parse_attack_spec(f"{__name__}:FaultOnBothBackEnds,factor={factor},stage=1")
        harness.cluster.list_workers(1)[0].start_attack(spec, {})
        harness.run_steps(4)
    assert (max(harness.totals.strike_counts), harness.totals.state.evictions) == (1, {})


RELAYS_RELEASE_HAND_OFFS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="relays release the hand-offs with their attempt"
)


@pytest.mark.parametrize("relay_count", [0, pytest.param(1, marks=RELAYS_RELEASE_HAND_OFFS)])
def test_p4_gross_upload_after_its_attempt_evicts(relay_count):
    attack = f"UndeliveredZeros,seconds={LATE_SECONDS}"
    assert run_late_upload(attack, f"local.relays_per_stage={relay_count}")


class LateForgedUpload:
    """Sends one late upload of `content`, "noise" or "empty", with that payload's own digest."""

    reviewer, is_single_target = "honest", True

    def __init__(self, content, seconds):
        self.content, self.seconds, self.has_forged = content, seconds, False

    def edit_weight_gradient(self, payloads, context):
        if self.has_forged:
            return payloads
        self.has_forged = True
        context.sleep(self.seconds)
        size = len(payloads[0]) if self.content == "noise" else 0
        return [random.Random(0).randbytes(size)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the test needs the whole upload")
@pytest.mark.parametrize("content", ["noise", "empty"])
def test_p4_late_empty_or_multipart_upload_gives_a_strike(content):
    overrides = "training.microbatch_count=8", 'compression.weight_gradient="float32"'
    with create_harness(*FOUR_WORKERS, *overrides) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(1e6, 1e9, 0.2)
        harness.run_steps(2)
        keys = f"content={content},seconds={LATE_SECONDS},target=weight_gradient,stage=1"
        spec = parse_attack_spec(f"{__name__}:LateForgedUpload,{keys}")
        harness.cluster.list_workers(1)[0].start_attack(spec, {})
        end_time = harness.virtual_seconds + LATE_SECONDS + 5
        harness.run_until(lambda: harness.virtual_seconds > end_time)
    assert any(harness.totals.strike_counts)
