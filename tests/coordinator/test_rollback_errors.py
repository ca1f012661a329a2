"""Only a lost blob makes a rollback report a loss."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from stagewise.coordinator import rollback
from stagewise.protocol.base import RequestError
from stagewise.storage.blobs import BLOB_MISSING_CODE, REPLACED_BLOB_DETAIL
from stagewise.storage.errors import RecordError


@pytest.mark.parametrize("has_stages", [False, True], ids=["detector", "step"])
@pytest.mark.parametrize("is_lost", [False, True])
def test_blob_that_a_later_record_has_replaced_is_not_reported_as_lost(has_stages, is_lost):
    stages = {4: [SimpleNamespace(blob_ids=("weights",))] * has_stages}
    state = SimpleNamespace(
        get_retained_stages=lambda: stages, detectors=["detector"], placements=[None], length=9
    )
    peers = SimpleNamespace(cluster=SimpleNamespace(failover_seconds=2.0))
    error = RequestError(BLOB_MISSING_CODE, "no copy" if is_lost else REPLACED_BLOB_DETAIL)
    with (
        mock.patch.object(rollback, "require_copies", side_effect=error),
        pytest.raises(RecordError) as caught,
    ):
        asyncio.run(rollback.check_checkpoint_copies(peers, state, 4))
    assert ("lacks its intact copies" in str(caught.value)) == is_lost
    assert ("stagewise restore" in str(caught.value)) == (is_lost and not has_stages)
    assert ("Repeat the command" in str(caught.value)) != is_lost
