"""A text file is evaluation data if its directory has the same name with `train`."""

import pytest

from stagewise.data.directory_contents import check_evaluation_data, check_mixed_splits
from stagewise.data.errors import DataError


@pytest.mark.parametrize("check", [check_evaluation_data, check_mixed_splits])
def test_text_file_beside_its_training_split_is_refused(tmp_path, check):
    names = ["Stories-V2-train.txt", "The Turing Test.txt", "Stories-V2-valid.txt"]
    files = [tmp_path / name for name in names]
    check(str(tmp_path), files[:2])
    with pytest.raises(DataError, match=r"Stories-V2-valid\.txt, which appears to be evaluation"):
        check(str(tmp_path), files)
