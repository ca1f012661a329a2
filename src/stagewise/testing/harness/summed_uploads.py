"""Observes the bytes that verifiers sum, whatever their workers have claimed."""

from contextlib import AbstractContextManager
from unittest import mock

from torch import Tensor

from stagewise.protocol.worker import compute_digest
from stagewise.verifier.attempt.running_sum import RunningSum


def record_summed_digests(digests: set[bytes]) -> AbstractContextManager[object]:
    """Add the digest of each payload of a completed sum to `digests`."""
    complete_sum = RunningSum.complete_sum

    def record_and_complete_sum(running_sum: RunningSum) -> Tensor:
        digests.update(map(compute_digest, running_sum._collect_payloads().values()))
        return complete_sum(running_sum)

    return mock.patch.object(RunningSum, "complete_sum", record_and_complete_sum)
