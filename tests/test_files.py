import pytest

from stagewise.files import stage_directory


def test_two_commands_cannot_fill_one_output_directory(tmp_path):
    with stage_directory(tmp_path, "first") as directory:
        (directory / "first").touch()
        with pytest.raises(OSError, match="another command"), stage_directory(tmp_path, "second"):
            pass
    with pytest.raises(OSError, match="not empty"), stage_directory(tmp_path, "second"):
        pass
    assert [path.name for path in tmp_path.iterdir()] == ["first"]
