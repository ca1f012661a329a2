"""A source that stays in the mixture neither repeats nor skips a sample."""

from msgspec.structs import replace

from stagewise.data.sampler import Sampler
from stagewise.protocol.data_records import DataVersion
from stagewise.protocol.records import Epoch, Rollback
from tests.data.corpora import create_config, write_nanogpt_file
from tests.storage.records import create_commit, create_first_records, create_state


def test_unchanged_source_continues_across_changes_and_a_rollback(tmp_path):
    web = write_nanogpt_file(tmp_path / "web.bin", range(30_000))
    code = write_nanogpt_file(tmp_path / "code.bin", range(30_000, 60_000))
    state, steps = (
        create_state(create_first_records(checkpoint_interval_steps=1, checkpoint_count=9)),
        [],
    )

    def commit_step(sampler):
        sampler.follow_periods(state.data_periods)
        steps.append(sampler.get_samples(state.plan_samples(256))[:, 0].tolist())
        state.apply(create_commit(state))

    def assert_order_of_web():
        actual = [token for step in steps for token in step if token < 30_000]
        assert actual == Sampler(create_config(web)).get_samples(range(len(actual)))[:, 0].tolist()

    for revision, sources in enumerate([[web], [code, web], [(web, 3.0), code], [web]]):
        config = create_config(*sources)
        sampler = Sampler(replace(config, data=replace(config.data, revision=revision)))
        state.apply(Epoch(state.epoch + 1, "coordinator-0", data=sampler.version))
        commit_step(sampler)
    assert_order_of_web()
    state.apply(Rollback(2, 0.0))
    del steps[2:]
    commit_step(sampler)
    assert_order_of_web()


def test_source_that_is_added_together_with_an_upgrade_repeats_no_sample(tmp_path):
    web = write_nanogpt_file(tmp_path / "web.bin", range(30_000))
    config = create_config(web, write_nanogpt_file(tmp_path / "code.bin", range(30_000, 60_000)))
    old, state = Sampler(create_config(web)), create_state(create_first_records())
    new = Sampler(replace(config, data=replace(config.data, revision=1)))
    recorded = DataVersion(0, old.version.fingerprint, old.version.token_count)
    state.apply(Epoch(2, "coordinator-0", data=recorded))
    trained_tokens = set(old.get_samples(state.plan_samples(256))[:, 0])
    state.apply(create_commit(state))
    state.apply(Epoch(3, "coordinator-0", data=new.version))
    new.follow_periods(state.data_periods)
    assert trained_tokens.isdisjoint(new.get_samples(state.plan_samples(256))[:, 0])
    assert len(new.get_samples([0])) == 1


def test_lower_validation_fraction_applies_from_the_next_pass(tmp_path):
    web = write_nanogpt_file(tmp_path / "web.bin", range(10_000))
    old, new = (
        Sampler(create_config(web, sequence_length=8, validation_fraction=fraction))
        for fraction in (0.5, 0.1)
    )
    state = create_state(create_first_records())
    state.apply(Epoch(2, "coordinator-0", data=old.version))
    state.apply(create_commit(state))
    state.apply(Epoch(3, "coordinator-0", data=replace(new.version, revision=1)))
    new.follow_periods(state.data_periods)
    (old_count,), (new_count,) = old.count_training_samples(), new.count_training_samples()
    offsets = new.get_samples(range(old_count + new_count))[:, 0].tolist()
    assert offsets[:old_count] == old.get_samples(range(old_count))[:, 0].tolist()
    assert len(set(offsets[old_count:])) == new_count > 1.5 * old_count
