import asyncio
from unittest import mock

import pytest
import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.layout import create_layout
from stagewise.transport.inline import select_compute_host
from stagewise.verifier.attempt import running_sum
from stagewise.verifier.attempt.running_sum import RunningSum, extend_sum

CODECS = StageCodecs(create_layout(ModelConfig(), 1), CompressionConfig())
PARAMETER_COUNT = CODECS.layout.parameter_count


def create_upload(seed, codec_name):
    gradient = torch.randn(PARAMETER_COUNT, generator=torch.Generator().manual_seed(seed))
    return mock.Mock(
        share=range(seed + 1),
        upload_format=mock.Mock(codec=codec_name, seed=seed),
        payload=memoryview(CODECS.get_gradient_codec(codec_name).encode(gradient, seed)),
    )


@pytest.mark.parametrize(
    ("accepted_sets", "expected_counts"),
    [
        (["01", "0123", "01234"], [2, 2, 1]),
        (["0", "01", "012", "012"], [2, 1]),
        (["012", "210"], [3]),
        (["012", "0134"], [3, 4]),
        (["0123", "12"], [4, 2]),
    ],
)
def test_sum_has_exactly_the_last_accepted_uploads(monkeypatch, accepted_sets, expected_counts):
    names = "int1", "int2", "int0.5", "int8", "int2"
    uploads, accepted = [create_upload(*item) for item in enumerate(names)], []
    last_payloads = {uploads[int(key)]: uploads[int(key)].payload for key in accepted_sets[-1]}
    expected = extend_sum(CODECS, None, last_payloads).values
    monkeypatch.setattr(running_sum, "MIN_BATCH_VALUE_COUNT", 2 * PARAMETER_COUNT)
    monkeypatch.setattr(running_sum, "sum_uploads", spy := mock.Mock(wraps=running_sum.sum_uploads))

    async def compute_sum():
        total = RunningSum(select_compute_host(mock.Mock(), 0), CODECS, accepted.copy)
        total.start_batches()
        for keys in accepted_sets:
            previous, accepted[:] = set(accepted), [uploads[int(key)] for key in keys]
            for upload in previous.difference(accepted):
                upload.payload = memoryview(b"")
            total.add_accepted_uploads()
            await asyncio.sleep(0)
        await total.stop_batches()
        return total.complete_sum()

    torch.testing.assert_close(asyncio.run(compute_sum()), expected)
    assert [len(call.args[1]) for call in spy.call_args_list] == expected_counts
