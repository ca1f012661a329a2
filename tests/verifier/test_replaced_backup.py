"""A verifier of a lost history stores nothing for the restored run."""

import asyncio
from unittest import mock

import pytest

from stagewise.config import RunConfig
from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import StoreBlobs
from stagewise.verifier.node import Verifier
from tests.storage.test_replication import use_virtual_time


@use_virtual_time
async def test_longer_ledger_of_an_earlier_epoch_stores_no_blob():
    verifier = Verifier(mock.Mock(), RunConfig(), "verifier-1", b"", mock.Mock())
    verifier._blobs = mock.AsyncMock()
    verifier._mirror.state.epoch, verifier._mirror.state.length = 3, 200
    request = StoreBlobs("verifier-0", {}, (), ledger_length=10, epoch=1000)
    with pytest.raises(RequestError, match="is behind"):
        await asyncio.ensure_future(verifier._handle_trusted(mock.Mock(), request))
