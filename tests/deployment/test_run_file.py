"""Run files as people save them, and the refusals of wrong ones."""

import json
from pathlib import Path

import msgspec
import pytest

from stagewise.config import RunConfig
from stagewise.deployment.configuration.constraints import check_continuation
from stagewise.deployment.configuration.rendering import render_run_file
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.configuration.settings import flatten_config
from stagewise.deployment.errors import DeploymentError
from stagewise.model.layout import create_layout

CLEAN_TEXT = '[training]\nstep_count = 50\n[compression]\nhand_off = "bfloat16"\n'


def load_content(directory, content, **arguments):
    path = directory / "run.toml"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return load_config(path, **arguments)


@pytest.mark.parametrize(
    "content",
    [
        "\ufeff" + CLEAN_TEXT,
        CLEAN_TEXT.replace("\n", "\r\n"),
        CLEAN_TEXT.replace("\n", "  \n\n"),
        CLEAN_TEXT.replace("bfloat16", "BFloat16"),
        CLEAN_TEXT.replace("50", "5e1"),
        CLEAN_TEXT.replace("50", '"50"'),
    ],
)
def test_variant_gives_the_same_config(tmp_path, content):
    assert load_content(tmp_path, content) == load_content(tmp_path, CLEAN_TEXT)


@pytest.mark.parametrize(
    ("content", "expected_parts"),
    [
        ("[model]\nhiden_size = 8", ["model.hiden_size = 8", "Did you mean model.hidden_size?"]),
        ("[model]\nseed = 1", ["model.seed = 1", "Did you mean training.seed?"]),
        ("[Training]\nseed = 1", ["Training", "Did you mean training?"]),
        ("[training]\nstep_count = 0", ["training.step_count = 0", "greater than 0"]),
        ("[training]\nstep_count = 1.5", ["training.step_count = 1.5", "an integer"]),
        ("[optimizer]\nlearning_rate = nan", ["optimizer.learning_rate = NaN", "a number"]),
        ("[optimizer]\nbeta2 = 1", ["optimizer.beta2 = 1.0", "less than 1"]),
        ('[compression]\nweights = "int3"', ['compression.weights = "int3"', '"int2"']),
        ("[model]\nlayer_count = 8", ["model.layer_count = 8", "model.stage_count = 16"]),
        ("[model]\nhidden_size = 60", ["model.hidden_size = 60", "multiple of 8"]),
        ("[model]\nkey_value_head_count = 3", ["key_value_head_count = 3", "divisor"]),
        ("[[data.sources]]\nweight = 2", ["data.sources[0]", "`path`"]),
        (
            '[cluster]\nverifiers = ["example.org"]',
            ['cluster.verifiers[0] = "example.org"', "HOST:PORT"],
        ),
        ('[cluster]\nverifiers = ["a:1", "a:1"]', ["cluster.verifiers[1]", "another port"]),
        ("[local]\nemulate_links = True", ["line 2", "emulate_links = True", "true"]),
        ("[optimizer]\nbeta1 = 0.99999999", ["optimizer.beta1", "less than 1 in float32"]),
        ("[optimizer]\nepsilon = 1e-60", ["optimizer.epsilon = 1e-60", "at least 1e-18"]),
        ("[optimizer]\nlearning_rate = 1e-60", ["optimizer.learning_rate = 1e-60", "float32"]),
        ("[optimizer]\nlearning_rate = 1e20\nweight_decay = 1e20", ["weight_decay", "float32"]),
        ("[model]\nnorm_epsilon = 1e-30", ["model.norm_epsilon = 1e-30", "float32"]),
        (f"[training]\nseed = {2**64}", [f"training.seed = {2**64}", f"at most {2**64 - 1}"]),
        ("[model]\nlayer_count = 1000000000", ["model.layer_count", "at most 4096"]),
        ("[monitoring]\ndashboard_address = 'localhost:99999'", ["localhost:99999", "65535"]),
        ("[data]\nsources = ['~nouser/x.bin']", ["~nouser/x.bin", "home directory"]),
        ('[data]\nsources = ["a\\u0000"]', ["cannot be resolved"]),
        ("[data]\nsources = ['']", ["path", "is empty"]),
        ("", ["is empty"]),
        ("model = 3", ["model = 3", "a table"]),
        (CLEAN_TEXT.encode("utf-16"), ["Save it as UTF-8"]),
        ("value = " + "[" * 5000, ["too deeply"]),
    ],
)
def test_wrong_file_is_refused_with_key_value_and_remedy(tmp_path, content, expected_parts):
    with pytest.raises(DeploymentError) as refusal:
        load_content(tmp_path, content)
    for part in expected_parts:
        assert part in str(refusal.value)


def test_override_precedes_file_and_file_precedes_preset(tmp_path):
    config = load_content(tmp_path, CLEAN_TEXT, preset="tiny", overrides=["training.step_count=7"])
    assert config.training.step_count == 7
    assert (config.compression.hand_off, config.compression.weights) == ("bfloat16", "float32")


def test_malformed_override_is_refused():
    with pytest.raises(DeploymentError, match=r"section\.key=value"):
        load_config(overrides=["seed=1"])


def test_relative_path_is_relative_to_the_run_file(tmp_path):
    config = load_content(tmp_path, '[data]\nsources = ["a.txt", {path = "b.bin", weight = 2}]')
    assert [(source.path, source.weight) for source in config.data.sources] == [
        (str(tmp_path / "a.txt"), 1),
        (str(tmp_path / "b.bin"), 2),
    ]


@pytest.mark.parametrize("preset", ["tiny", "home", "7b"])
def test_rendered_file_loads_as_the_same_config(tmp_path, preset):
    overrides = ["""data.sources=['/a "b"', '/c']""", "cluster.verifiers=['a:1']"]
    config = load_config(preset=preset, overrides=overrides)
    assert load_content(tmp_path, render_run_file(config)) == config


def test_every_key_is_documented():
    text = (Path(__file__).parents[2] / "docs" / "configuration.md").read_text(encoding="utf-8")
    assert not [key for key in flatten_config(RunConfig()) if f"`{key.split('.')[1]}`" not in text]


def test_home_is_a_scale_model_of_7b():
    home, full = (load_config(preset=preset).model for preset in ("home", "7b"))
    assert full.hidden_size * full.sequence_length == 256 * home.hidden_size * home.sequence_length
    ratio = create_layout(full, 1).parameter_count / create_layout(home, 1).parameter_count
    assert ratio == pytest.approx(256, rel=0.01)


def test_checkpoint_supplies_the_shape(tmp_path):
    shape = {"num_hidden_layers": 30, "hidden_size": 576, "intermediate_size": 1536}
    heads = {"num_attention_heads": 9, "num_key_value_heads": 3}
    (tmp_path / "model").mkdir()
    (tmp_path / "model" / "config.json").write_text(
        json.dumps({"model_type": "llama", "vocab_size": 1000, **shape, **heads})
    )
    text = '[model]\ncheckpoint = "model"\n'
    model = load_content(tmp_path, text, preset="7b").model
    assert (model.layer_count, model.hidden_size, model.key_value_head_count) == (30, 576, 3)
    with pytest.raises(DeploymentError, match=r"model\.hidden_size = 64.*576"):
        load_content(tmp_path, text + "hidden_size = 64")


@pytest.mark.parametrize(
    "override", ["model.hidden_size=128", "training.seed=1", "compression.weights=int2"]
)
def test_existing_run_refuses_a_changed_shape_seed_or_replica_codec(override):
    with pytest.raises(DeploymentError, match=override.partition("=")[0]):
        check_continuation(RunConfig(), load_config(overrides=[override]))


def test_existing_run_accepts_other_verifier_addresses_but_not_fewer_verifiers():
    existing = load_config(overrides=["cluster.verifiers=['a:1', 'b:1']"])
    check_continuation(existing, load_config(overrides=["cluster.verifiers=['a:1', 'c:1']"]))
    with pytest.raises(DeploymentError, match="has 2 verifiers"):
        check_continuation(existing, load_config(overrides=["cluster.verifiers=['a:1']"]))


def test_existing_run_accepts_a_longer_schedule():
    training = msgspec.structs.replace(RunConfig().training, step_count=5000)
    check_continuation(RunConfig(), RunConfig(training=training))


def test_etcd_files_are_relative_to_the_run_file(tmp_path):
    config = load_content(tmp_path, '[cluster]\netcd_authority_file = "ca.pem"')
    assert config.cluster.etcd_authority_file == str(tmp_path / "ca.pem")


@pytest.mark.parametrize(
    ("overrides", "expected_key"),
    [
        (["model.stage_count=4"], "model.stage_count"),
        (["model.stage_count=8", "compression.weights=float32"], "compression.weights"),
        (["model.stage_count=8", "compression.weight_gradient=float32"], "weight_gradient"),
    ],
)
def test_stage_that_exceeds_the_snapshot_or_frame_limit_is_refused(overrides, expected_key):
    load_config(preset="7b", overrides=["model.stage_count=8"])
    with pytest.raises(DeploymentError, match=f"{expected_key} = .* parameters"):
        load_config(preset="7b", overrides=overrides)


def test_failover_timeout_below_the_health_check_interval_is_refused():
    with pytest.raises(DeploymentError, match="use at least"):
        load_config(overrides=["cluster.failover_seconds=0.15"])
