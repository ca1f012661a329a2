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
        ("StoriesTrain.txt", "StoriesValid.txt"),
        ("TinyStories-train.txt", "tinystories-valid.txt"),
        ("s_train.txt", "s_valid_no_train_overlap.txt"),
        ("s_trainset.jsonl", "s_testset.jsonl"),
        ("s-train/train-0.txt", "s-valid/train-0.txt"),
    ],
)
def test_text_file_beside_its_training_split_is_refused(
    tmp_path, check, training_name, held_out_name
):
    files = [tmp_path / name for name in (training_name, "The Turing Test.txt", held_out_name)]
    check(str(tmp_path), files[:2])
    with pytest.raises(DataError, match=f"{held_out_name}, which appears to be evaluation"):
        check(str(tmp_path), files)


@pytest.mark.parametrize("prefix", ["unit-test-", "code_eval_"])
def test_splits_of_a_corpus_whose_name_has_a_split_word_are_not_mixed(tmp_path, prefix):
    files = [tmp_path / f"{prefix}{name}.jsonl" for name in ("train-0", "train-1", "valid", "test")]
    check_mixed_splits(str(tmp_path), files[:2])
    check_mixed_splits(str(tmp_path), files[2:])
    with pytest.raises(DataError, match=f"{prefix}valid.jsonl, which appears to be evaluation"):
        check_mixed_splits(str(tmp_path), files)


@pytest.mark.parametrize("check", [check_evaluation_data, check_mixed_splits])
def test_training_file_with_an_earlier_split_word_is_accepted(tmp_path, check):
    files = [tmp_path / name for name in ("web-train.jsonl", "web-dev-train.jsonl")]
    check(str(tmp_path), files)
    with pytest.raises(DataError, match=r"web-dev-valid\.jsonl, which appears to be evaluation"):
        check(str(tmp_path), [*files, tmp_path / "web-dev-valid.jsonl"])


@pytest.mark.parametrize("check", [check_evaluation_data, check_mixed_splits])
def test_titles_that_begin_with_a_split_word_are_accepted(tmp_path, check):
    names = "TrainStation", "TestCricket", "TrainingGuide", "DevOps"
    check(str(tmp_path), [tmp_path / f"{name}.txt" for name in names])


@pytest.mark.xfail(strict=True, raises=DataError, reason="only the prefixes are compared")
def test_titles_with_separators_are_accepted(tmp_path):
    files = [tmp_path / name for name in ("Train_station.txt", "Test_cricket.txt", "River.txt")]
    check_evaluation_data(str(tmp_path), files)
