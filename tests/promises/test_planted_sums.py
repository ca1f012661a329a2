"""The history checker finds a verifier that sums other bytes than the audited ones.

The nodes are real processes with the default compression, so no single process can match them.
"""

from unittest import mock

import pytest

from stagewise.testing.history.checker import find_violations
from stagewise.verifier import upload_transfer
from stagewise.verifier.attempt import running_sum
from stagewise.verifier.scheduling.timing import LinkTiming
from tests.promises.instrumentation import instrument_node
from tests.promises.recorded_cluster import DEFAULT_COMPRESSION, RecordedCluster, read_history


def change_one_bit_of_a_transfer(run_directory, spec):
    """Every worker sends the right bytes, in several parts."""
    fetch_payload = upload_transfer.UploadTransfer.fetch_payload

    async def fetch_and_change(transfer):
        if is_complete := await fetch_payload(transfer):
            transfer._claim.payload[transfer._size // 2] ^= 1
        return is_complete

    LinkTiming.compute_slice_size = lambda timing, rate: 512
    upload_transfer.UploadTransfer.fetch_payload = fetch_and_change
    instrument_node(run_directory, spec)


def omit_one_upload_from_the_sum(run_directory, spec):
    sum_uploads = running_sum.sum_uploads

    def sum_without_first(layout, decoders, factors, addend):
        factors[0] = 0
        return sum_uploads(layout, decoders, factors, addend)

    mock.patch.object(running_sum, "sum_uploads", sum_without_first).start()
    instrument_node(run_directory, spec)


@pytest.mark.parametrize(
    ("plant_bug", "expected_text"),
    [
        (change_one_bit_of_a_transfer, "summed bytes that are no honest upload"),
        (omit_one_upload_from_the_sum, "differs from its uploads' sum"),
    ],
)
def test_wrong_sum_is_caught(tmp_path, plant_bug, expected_text):
    sizes = {"steps": 2, "stage_count": 2, "workers_per_stage": 3}
    cluster = RecordedCluster(tmp_path, overrides=DEFAULT_COMPRESSION, **sizes)
    cluster.node_hook = f"{__name__}:{plant_bug.__name__}"
    with cluster:
        cluster.wait_until_finished()
    violations = find_violations(read_history(cluster.run_directory))
    assert any(name == "P1" and expected_text in text for name, text in violations), violations
