import numpy as np
import torch

from stagewise.codecs.rotation import MULTITHREADED_CHUNK_BLOCK_COUNT, BlockRotation


def test_rotated_coordinates_do_not_depend_on_the_thread_count(monkeypatch):
    generator, results = torch.Generator().manual_seed(0), []
    flat = torch.randn(16 * (MULTITHREADED_CHUNK_BLOCK_COUNT + 1500), generator=generator)
    for thread_count in (1, 4):
        monkeypatch.setattr(torch, "get_num_threads", lambda count=thread_count: count)
        rotation = BlockRotation(16, 7, flat.device)
        results.append(torch.cat(list(rotation.rotate_chunks(flat))).flatten().numpy())
        results.append(rotation.sample_coordinates(flat, np.arange(len(flat))))
    for result in results[1:]:
        np.testing.assert_allclose(result, results[0], atol=1e-5)
