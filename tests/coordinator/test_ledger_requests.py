import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from stagewise.coordinator import node


@pytest.mark.parametrize("is_renewed", [False, True])
def test_operator_gets_the_ledger_state_only_under_a_lease(monkeypatch, is_renewed):
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    coordinator = object.__new__(node.Coordinator)
    coordinator._name, coordinator._leader = "coordinator-0", Mock()
    coordinator._ledger = Mock(handle_request=AsyncMock(return_value="state"))
    coordinator._ledger.has_lease.side_effect = [False] + [is_renewed] * 1000
    request = coordinator._handle_operator(Mock(), node.GetLedgerState())
    if is_renewed:
        assert asyncio.run(request) == "state"
    else:
        with pytest.raises(node.RequestError, match="may have been replaced"):
            asyncio.run(request)
