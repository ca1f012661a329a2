"""A slow device must be able to pass the probe that follows its strike."""

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.protocol.worker import Backward, Forward, Upload
from stagewise.verifier.scheduling.selection import FAIRNESS_PERIOD_ATTEMPTS
from tests.verifier.test_scheduling import create_harness, delay_replies


class OneWrongActivation:
    reviewer = "honest"
    has_failed = False

    def corrupt_activation(self, activation, context):
        factor, self.has_failed = 1.0 if self.has_failed else 1.05, True
        return activation * factor


def test_p5_slow_device_contributes_after_one_strike():
    with create_harness(4) as harness:
        worker = harness.cluster.list_workers(0)[0]
        delay_replies(harness, worker, Forward | Backward | Upload, 0.5)
        harness.run_steps(10)
        worker.start_attack(parse_attack_spec(f"{__name__}:OneWrongActivation"), {})
        harness.run_steps(2 * FAIRNESS_PERIOD_ATTEMPTS + 4)
        state = harness.totals.state
        assert state.committed_step_counts[state.get_invitation_workers()[worker.record.name]]
