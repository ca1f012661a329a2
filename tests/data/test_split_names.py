"""A text file is evaluation data if its directory has the same prefix before `train`."""

import pytest

from stagewise.data.directory_contents import check_evaluation_data, check_mixed_splits
from stagewise.data.errors import DataError


@pytest.mark.parametrize("check", [check_evaluation_data, check_mixed_splits])
@pytest.mark.parametrize(
    ("training_name", "held_out_name"),
    [
        ("Stories-V2-train.txt", "Stories-V2-valid.txt"),
        ("s-train-00.txt.gz", "s-valid.txt"),
        ("s_training.txt", "s_validation.txt"),
        ("pre-training-train.txt", "pre-training-valid.txt"),
        ("s_train.jsonl", "s_dev.jsonl"),
    ],
)
def test_text_file_beside_its_training_split_is_refused(
    tmp_path, check, training_name, held_out_name
):
    files = [tmp_path / name for name in (training_name, "The Turing Test.txt", held_out_name)]
    check(str(tmp_path), files[:2])
    with pytest.raises(DataError, match=f"{held_out_name}, which appears to be evaluation"):
        check(str(tmp_path), files)
