"""A ledger's state under data revisions, with an independent record of all trained text."""

import numpy as np
from msgspec.structs import replace
from numpy.lib.stride_tricks import sliding_window_view

from stagewise.data.sampler import Sampler
from stagewise.data.version import check_data_version
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_data import open_sampler
from stagewise.protocol.records import Epoch
from tests.storage.records import create_commit, create_first_records, create_state

NGRAM_LENGTH = 6
"""Random corpora share no sequence of this many tokens by chance."""


def list_ngrams(samples):
    ngrams = sliding_window_view(np.asarray(samples, np.uint64), NGRAM_LENGTH, axis=-1)
    return set((ngrams @ (1021 ** np.arange(NGRAM_LENGTH, dtype=np.uint64))).ravel().tolist())


def read_training_pass(sampler):
    return sampler.get_samples(range(len(sampler.sources) * max(sampler.count_training_samples())))


def read_held_out_part(sampler):
    return sampler.get_validation_samples(
        len(sampler.sources) * sampler.count_validation_samples(10**6)
    )


def open_run_sampler(run_directory):
    """Return the sampler with which a coordinator of `run_directory` would lead."""
    sampler = open_sampler(run_directory, run_directory.read_config())
    sampler.follow_periods(read_longest_ledger(run_directory)[1].plan_data_periods(sampler.version))
    return sampler


class Run:
    """Each revision trains on all of its training part."""

    def __init__(self, sequence_length=8):
        records = create_first_records(checkpoint_interval_steps=1, checkpoint_count=9)
        self.state = create_state(records)
        self.state.model = replace(self.state.model, sequence_length=sequence_length)
        self.trained_ngrams = set()

    def record_version(self, version):
        check_data_version(self.state.data, version)
        self.state.apply(Epoch(self.state.epoch + 1, "coordinator-0", data=version))

    def commit_step(self):
        self.state.apply(create_commit(self.state))

    def start_coordinator(self, config, revision):
        sampler = Sampler(replace(config, data=replace(config.data, revision=revision)))
        for _ in range(2):  # The second is a restart.
            self.record_version(sampler.version)
        sampler.follow_periods(self.state.data_periods)
        return sampler

    def train_revision(self, config):
        revision = self.state.data.revision + 1 if self.state.data else 0
        sampler = self.start_coordinator(config, revision)
        self.commit_step()
        count = 2 * len(sampler.sources) * max(sampler.count_training_samples())
        first_id = self.state.data_periods[-1].first_sample_id
        self.trained_ngrams |= list_ngrams(sampler.get_samples(range(first_id, first_id + count)))
        return sampler

    def count_trained_held_out_ngrams(self, sampler):
        return len(self.trained_ngrams & list_ngrams(read_held_out_part(sampler)))
