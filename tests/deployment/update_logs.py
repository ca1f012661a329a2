"""Reads what the verifiers of a stopped run stored, independently of its recorded settings."""

import msgspec

from stagewise.deployment.ledger.stored_status import read_longest_ledger


def read_stored_blob(run_directory, blob_id):
    return next(run_directory.path.glob(f"nodes/*/blobs/{blob_id}")).read_bytes()


def read_learning_rates(run_directory):
    """Yield, for each stage, the rate by step that its update logs imply."""
    weight_decay = run_directory.read_config().optimizer.weight_decay
    for stage in read_longest_ledger(run_directory)[1].stages:
        blobs = (read_stored_blob(run_directory, blob_id) for blob_id in stage.updates)
        yield {
            log["version"] - 1: (1 - log["scalars"]["weight_scale"]) / weight_decay
            for log in map(msgspec.msgpack.decode, blobs)
        }
