"""Stored runs keep their samples and their held-out loss, whatever their text and revisions."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from stagewise.data.sampler import Sampler
from stagewise.deployment.configuration.rendering import render_run_file
from stagewise.deployment.phases.lineage import TRAINED_DATA_FILE_NAME, read_lineage
from stagewise.deployment.run_data import extend_lineage, prepare_sampler
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.data_records import DataVersion
from tests.compatibility.create_data_records import (
    RECORDS_FILE,
    SEQUENCE_LENGTH,
    TEXT_SOURCES,
    create_config,
    write_corpora,
)
from tests.data.revisions import Run

RECORDS = json.loads(RECORDS_FILE.read_bytes())


@pytest.fixture
def directory(tmp_path):
    write_corpora(tmp_path)
    return tmp_path


def create_released_run(release, *names):
    """Return a run that has committed a step on each of `names`, in consecutive revisions."""
    run = Run(SEQUENCE_LENGTH)
    for revision, name in enumerate(names):
        version = msgspec.convert(RECORDS[release][name]["version"], DataVersion)
        run.record_version(replace(version, revision=revision))
        run.commit_step()
    return run


def assert_held_out_part(sampler, release, name):
    assert not sampler.list_warnings()
    assert sampler.get_validation_samples(2).tolist() == RECORDS[release][name]["held_out"]


def write_edited_copy(directory, name):
    (directory / "copy.txt").write_text((directory / name).read_text()[50:] + "edited")
    return create_config(directory, "copy.txt")


@pytest.mark.parametrize("name", TEXT_SOURCES)
def test_text_run_of_release_0_4_continues_in_its_revision(directory, name):
    text = render_run_file(create_config(directory, name)).replace("reader_version = 2", "")
    (run_directory := RunDirectory(directory)).run_file.write_text(text)
    config, run = run_directory.read_config(), create_released_run("0.4.0", name)
    sampler = run.start_coordinator(config, 0)
    assert sampler.get_samples(range(4)).tolist() == RECORDS["0.4.0"][name]["samples"]
    assert_held_out_part(sampler, "0.4.0", name)
    assert prepare_sampler(run_directory, config).version == sampler.version
    assert not Sampler(create_config(directory, name)).version.is_same_data(sampler.version)


def test_run_whose_data_release_0_5_replaced_keeps_its_held_out_loss(directory):
    run = create_released_run("0.5.0", "first.txt", "second.txt")
    sampler = run.start_coordinator(create_config(directory, "second.txt"), 1)
    assert_held_out_part(sampler, "0.5.0", "second.txt")
    assert not run.train_revision(create_config(directory, "third.txt")).list_warnings()
    assert not run.train_revision(write_edited_copy(directory, "first.txt")).has_held_out_samples


def test_run_from_such_a_run_has_a_held_out_loss_unless_it_repeats_trained_text(directory):
    run = create_released_run("0.5.0", "first.txt", "second.txt")
    config = create_config(directory, "second.txt")
    config = replace(config, data=replace(config.data, revision=1))
    (source := RunDirectory(directory)).run_file.write_text(render_run_file(config))
    mixtures = extend_lineage(source, run.state, 2).mixtures
    assert_held_out_part(Sampler(config, None, mixtures), "0.5.0", "second.txt")
    assert not Sampler(create_config(directory, "third.txt"), None, mixtures).list_warnings()
    for name in ("first.txt", "second.txt"):
        assert not Sampler(write_edited_copy(directory, name), None, mixtures).has_held_out_samples


def test_lineage_of_release_0_5_describes_the_trained_text(directory):
    version = RECORDS["0.5.0"]["first.txt"]["version"]
    items = [{"version": version, "sequence_length": SEQUENCE_LENGTH, "format_version": 1}]
    (directory / TRAINED_DATA_FILE_NAME).write_text(json.dumps(items))
    config = create_config(directory, "first.txt")
    derived = replace(config, model=replace(config.model, checkpoint="initial-weights"))
    mixtures = read_lineage(RunDirectory(directory), derived).mixtures
    assert_held_out_part(Sampler(config, None, mixtures), "0.5.0", "first.txt")
    assert not Sampler(create_config(directory, "third.txt"), None, mixtures).list_warnings()
    copy = write_edited_copy(directory, "first.txt")
    assert not Sampler(copy, None, mixtures).has_held_out_samples
