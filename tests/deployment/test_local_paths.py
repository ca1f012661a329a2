"""No parameter and no setting reads a URL as a relative path."""

import click
import pytest
from click.testing import CliRunner

from stagewise.cli.main import COMMAND_SUMMARIES, main
from stagewise.cli.options import LocalPath, pass_run_directory
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.errors import DeploymentError
from stagewise.files import check_local_path
from tests.cluster import invoke_command

URL = "s3://bucket/run"


@pytest.mark.parametrize(
    "text",
    [URL, "S3://b", "s3:/b", " gs://b", "file:///tmp/a", "cache::s3://b", "user@host:/backups"],
)
def test_url_is_refused(text):
    with pytest.raises(ValueError, match="is a URL"):
        check_local_path(text)


@pytest.mark.parametrize(
    "text", ["C:/data", "C:\\data", "./s3://b", "/mnt/s3:/b", "run-12:30/a", "run:1", "org/model"]
)
def test_local_path_is_accepted(text):
    assert check_local_path(text) == text


@pytest.mark.parametrize(
    "arguments",
    [
        ("backup", "--output", "memory://run"),
        ("backup", "--output", "s3:/bucket/run"),
        ("export", "--output", "user@host:/run"),
        ("restore", ".", URL),
        ("restore", "cache::s3://bucket/run", "run"),
        ("init", URL),
        ("local", "--run-dir", URL, "--steps", "0"),
        ("worker", "invitation", "--state-dir", URL),
        ("prepare-data", "corpus.txt", "--output", URL),
        ("prepare-data", URL, "--output", "tokens.bin"),
        ("prepare-data", "corpus.txt", "--output", "tokens.bin", "--tokenizer", URL),
        ("status", URL),
    ],
)
def test_command_refuses_a_url_and_writes_nothing(tmp_path, monkeypatch, arguments):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "corpus.txt").write_text("text")
    assert "is a URL" in invoke_command(*arguments, expected_status=2)
    assert [path.name for path in tmp_path.iterdir()] == ["corpus.txt"]


@pytest.mark.parametrize("name", COMMAND_SUMMARIES)
def test_every_path_parameter_is_a_local_path(name):
    for parameter in main.get_command(None, name).params:
        assert isinstance(parameter.type, click.Path) == isinstance(parameter.type, LocalPath)


@pytest.mark.parametrize("key", ["data.sources", "model.checkpoint", "cluster.etcd_key_file"])
def test_setting_refuses_a_url_although_such_a_directory_exists(tmp_path, monkeypatch, key):
    monkeypatch.chdir(tmp_path)
    (tmp_path / URL).mkdir(parents=True)
    with pytest.raises(DeploymentError, match="is a URL"):
        load_config(overrides=[f"{key}={URL}"])


def test_directory_argument_overrides_a_missing_directory_in_the_environment(tmp_path):
    command = click.command()(
        pass_run_directory(lambda run_directory: click.echo(run_directory.path))
    )
    runner = CliRunner(env={"STAGEWISE_RUN_DIR": str(tmp_path / "missing")})
    assert runner.invoke(command, [str(tmp_path)]).output == f"{tmp_path}\n"
    assert "does not exist" in runner.invoke(command, []).output
