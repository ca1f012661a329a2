"""Chat templates that move, omit or rewrite messages, and the forms of conversation files."""

import datetime
import json
import re

import pytest
import transformers
from tokenizers import AddedToken, decoders

from stagewise.data import chat_template
from stagewise.data.conversation_lengths import LengthLimit
from stagewise.data.documents import ReadOptions
from stagewise.data.errors import DataError
from stagewise.data.preparation import prepare_token_file
from stagewise.data.token_files import open_token_file
from stagewise.data.tokenizer import load_tokenizer
from stagewise.model.labels import get_token_ids, mark_counted
from tests.data.corpora import CHAT_TEMPLATE, write_chat_tokenizer

MOVING_TEMPLATE = (
    "{% set last = messages | selectattr('role', 'eq', 'user') | list | last %}"
    "{% for m in messages %}{% if m.role == 'user' %}<s>"
    "{% if messages[0].role == 'system' and CONDITION %}{{ messages[0].content }}: {% endif %}"
    "{{ m.content }}[/user]{% elif m.role == 'tool' %}[result]{{ m.content }}[/result]"
    "{% elif m.role == 'assistant' %}{% generation %}{{ m.content }}"
    "{{ m.tool_calls[0].function.name if m.tool_calls }}</s>{% endgeneration %}"
    "{% endif %}{% endfor %}"
)
ARGUMENTS = {"city": "Zürich", "days": 3}


def create_template(expression, prefix=""):
    """`expression` replaces the text of a message."""
    return prefix + CHAT_TEMPLATE.replace("{{ message.content }}", expression)


def create_call_template(arguments="call.function.arguments | tojson", condition="true"):
    return create_template(
        "{{ message.content or '' }}{% for call in message.tool_calls if CONDITION %}"
        "{{ call.function.name }}{{ ARGUMENTS }}{% endfor %}".replace(
            "ARGUMENTS", arguments
        ).replace("CONDITION", condition),
        "{{ tools | tojson if tools }}",
    )


def create_message(role, content, **fields):
    return {"role": role, "content": content, **fields}


def create_turns(*texts):
    roles = ("user", "assistant")
    return [create_message(roles[index % 2], text) for index, text in enumerate(texts)]


def create_call(arguments=ARGUMENTS, name="forecast", **fields):
    call = {"id": "call_0", "type": "function", "function": {"name": name, "arguments": arguments}}
    return create_message("assistant", None, tool_calls=[call]) | fields


def prepare_text(directory, template, *records, end_token=None, suffix=".jsonl", limit=None):
    """Return the text of all tokens and of the counted ones. A record may be only its messages."""
    tokenizer = write_chat_tokenizer(directory / "tokenizer", template)
    tokenizer.decoder = decoders.ByteLevel()
    if end_token:
        tokenizer.add_special_tokens([end_token])
    tokenizer.save(str(directory / "tokenizer" / "tokenizer.json"))
    records = [item if isinstance(item, dict) else {"messages": item} for item in records]
    path, output = directory / f"chat{suffix}", directory / "chat.bin"
    if suffix == ".parquet":
        pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
        parquet.write_table(pyarrow.Table.from_pylist(records), path)
    else:
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
    arguments = ReadOptions("chat", "messages"), load_tokenizer(str(directory / "tokenizer"))
    prepare_token_file([path], *arguments, output, length_limit=limit)
    tokens = open_token_file(output)
    return tuple(
        tokenizer.decode(get_token_ids(part).tolist(), skip_special_tokens=False)
        for part in (tokens, tokens[mark_counted(tokens)])
    )


@pytest.mark.parametrize("result", ["", "sunny"])
def test_tool_call_ends_at_its_own_end_token(tmp_path, result):
    template = (
        "{% for m in messages %}<s>{{ m.role }}\n{% if m.tool_calls %}"
        "{{ m.tool_calls[0].function | tojson }}<call>{% else %}{{ m.content }}</s>{% endif %}"
        "{% endfor %}{% if add_generation_prompt %}<s>assistant\n{% endif %}"
    )
    messages = [create_message("user", "Go"), create_call({}), create_message("tool", result)]
    messages.append(create_message("assistant", "Done"))
    _, counted = prepare_text(tmp_path, template, messages, end_token="<call>")
    assert counted == '{"name": "forecast", "arguments": {}}<call>Done</s>'


@pytest.mark.parametrize("condition", ["m is sameas last", "m == last", "loop.index == 2"])
def test_mask_is_that_of_transformers_if_the_system_message_moves(tmp_path, condition):
    messages = [create_message("system", "Be brief"), *create_turns("a", "b", "c", "d", "a", "f")]
    template = MOVING_TEMPLATE.replace("CONDITION", condition)
    if condition == "m is sameas last":
        messages[-2]["content"] = "e"
    text, counted = prepare_text(tmp_path, template, messages)
    original = transformers.AutoTokenizer.from_pretrained(tmp_path / "tokenizer")
    expected = original.apply_chat_template(messages, return_assistant_tokens_mask=True)
    tokens = open_token_file(tmp_path / "chat.bin")
    assert get_token_ids(tokens).tolist() == expected["input_ids"]
    assert mark_counted(tokens).tolist() == list(map(bool, expected["assistant_masks"]))
    assert "Be brief" in text and counted == "b</s>d</s>f</s>"


@pytest.mark.parametrize(
    ("ending", "expected"),
    [
        (create_turns("c", "d"), "d</s>"),
        (create_turns("c", "d", "unanswered"), "d</s>"),
        (
            [*create_turns("c"), create_call(), create_message("tool", "e"), create_call()],
            "forecast</s>[result]e[/result]forecast</s>",
        ),
    ],
)
def test_system_message_that_only_a_prompt_has_is_kept(tmp_path, ending, expected):
    messages = [create_message("system", "Be brief"), *create_turns("a", "b"), *ending]
    text, counted = prepare_text(
        tmp_path, MOVING_TEMPLATE.replace("CONDITION", "loop.last"), messages
    )
    assert text == f"<s>a[/user]b</s><s>Be brief: c[/user]{expected}"
    assert counted == "b</s>" + expected.replace("[result]e[/result]", "")


@pytest.mark.parametrize("condition", ["m is sameas last", "loop.last"])
@pytest.mark.parametrize(
    ("sequence_length", "expected"),
    [(70, "<s>a[/user]b</s><s>Be brief: c[/user]d</s>"), (25, "<s>Be brief: a[/user]b</s>")],
)
def test_shortened_conversation_keeps_a_system_message_that_moves(
    tmp_path, condition, sequence_length, expected
):
    """At 25 tokens, the second reply fits only without the system message."""
    messages = [create_message("system", "Be brief"), *create_turns(*"abcde", "z" * 99)]
    unfitting = [create_message("system", "z" * 99), *create_turns(*"abcd")]
    template, limit = MOVING_TEMPLATE.replace("CONDITION", condition), LengthLimit(sequence_length)
    assert prepare_text(tmp_path, template, messages, unfitting, limit=limit)[0] == expected
    assert (limit.shortened_count, limit.omitted_count) == (1, 1)


def test_shortened_conversation_ends_with_a_counted_reply(tmp_path):
    messages = create_turns(*"abcdefg", "z" * 99)
    messages[1]["weight"] = messages[5]["weight"] = 0
    template = MOVING_TEMPLATE.replace("CONDITION", "false")
    result = prepare_text(tmp_path, template, messages, limit=LengthLimit(70))
    assert result == ("<s>a[/user]b</s><s>c[/user]d</s>", "d</s>")


def test_text_after_the_last_question_does_not_shift_earlier_replies(tmp_path):
    is_last = "message.role == 'user' and loop.revindex <= 2"
    template = create_template("{{ message.content }}{{ ' Think first.' if " + is_last + " }}")
    assert prepare_text(tmp_path, template, create_turns(*"abcd"))[1] == "b</s>d</s>"


@pytest.mark.parametrize("keeps_last", ["loop.last", "false"])
def test_only_the_last_reply_keeps_its_reasoning(tmp_path, keeps_last):
    content = f"message.content if {keeps_last} else message.content.split('</think>')[-1]"
    template = create_template("{{ " + content + " }}").replace("assistant\n", "assistant\n<think>")
    messages = create_turns("a", "<think>b</think><table>", "c", "<think>d</think>e")
    text, counted = prepare_text(tmp_path, template, messages)
    assert text.endswith("c</s>\n<s>assistant\n<think>d</think>e</s>\n")
    assert counted == "<table></s>d</think>e</s>"


def test_last_reply_may_have_another_end_token(tmp_path):
    template = CHAT_TEMPLATE.replace(
        "</s>", "{{ '<stop>' if loop.last and message.role == 'assistant' else '</s>' }}"
    )
    counted = prepare_text(tmp_path, template, create_turns(*"abcd"), end_token="<stop>")[1]
    assert counted == "b</s>d<stop>"


@pytest.mark.parametrize("option", ["rstrip", "lstrip", "normalized"])
def test_end_token_counts_once_for_each_reply(tmp_path, option):
    end_token = AddedToken("<end>", special=True, **{option: True})
    messages = create_turns("is <end> a token", "<end> is", "a", "")
    template = CHAT_TEMPLATE.replace("</s>", "<end>")
    assert (
        prepare_text(tmp_path, template, messages, end_token=end_token)[1] == "<end> is<end><end>"
    )
    tokens = open_token_file(tmp_path / "chat.bin")
    end_token_id = load_tokenizer(str(tmp_path / "tokenizer"), "<end>").end_token_id
    assert mark_counted(tokens[get_token_ids(tokens) == end_token_id]).tolist() == [0, 1, 0, 1]


def test_opening_and_consecutive_replies_count(tmp_path):
    messages = [*create_turns(*"_abc")[1:], create_message("assistant", "d")]
    assert prepare_text(tmp_path, CHAT_TEMPLATE, messages)[1] == "a</s>c</s>d</s>"


@pytest.mark.parametrize("arguments", [ARGUMENTS, json.dumps(ARGUMENTS, separators=(",", ":"))])
@pytest.mark.parametrize(
    "template",
    [
        create_call_template(),
        create_call_template("'' + call.function.arguments"),
        create_call_template("call.function.arguments"),
        create_call_template(condition="message.content is none"),
        create_call_template(condition="call.id | length == 9 or raise_exception('bad ID')"),
    ],
    ids=["serializes", "concatenates", "prints", "null-content", "short-ids"],
)
def test_tool_arguments_are_encoded_once(tmp_path, template, arguments):
    counted = prepare_text(tmp_path, template, [*create_turns("a"), create_call(arguments)])[1]
    assert counted == 'forecast{"city": "Zürich", "days": 3}</s>'


def test_call_may_consist_only_of_its_arguments(tmp_path):
    template = create_call_template().replace("{{ call.function.name }}", "")
    counted = prepare_text(tmp_path, template, [*create_turns("a"), create_call('{"a":1}')])[1]
    assert counted == '{"a": 1}</s>'


def test_shortened_ids_pair_each_call_with_its_result(tmp_path):
    template = create_call_template(
        "'#' + call.id", "call.id | length == 9 or raise_exception('bad ID')"
    ).replace("{% endfor %}</s>", "{{ call }}{% endfor %}{{ '#' + message.tool_call_id }}</s>")
    template = template.replace("{{ call }}", "{{ call.function.arguments | tojson }}").replace(
        "message.tool_call_id", "message.tool_call_id if message.role == 'tool'"
    )
    anonymous = create_call(tool_calls=[{"function": {"name": "forecast"}}])
    messages = [create_call(), create_message("tool", "b", tool_call_id="call_0")]
    messages += [anonymous, create_message("tool", "c"), create_message("assistant", "d")]
    text, _ = prepare_text(tmp_path, template, [*create_turns("a"), *messages])
    first, first_result, second, second_result = re.findall(r"#(\w+)", text)
    assert first == first_result != second == second_result


def test_older_function_calls_equal_tool_calls(tmp_path):
    function, tool = create_call()["tool_calls"][0]["function"], {"name": "forecast"}
    older = [create_message("assistant", None, function_call=function)]
    records = [
        {"messages": [*older, create_message("function", "b")], "functions": [tool]},
        {
            "messages": [create_call(), create_message("tool", "b", tool_calls=[])],
            "tools": [{"type": "function", "function": tool}],
        },
    ]
    actual, expected = (prepare_text(tmp_path, create_call_template(), item) for item in records)
    assert actual == expected


def test_parquet_adds_no_null_keys_and_keeps_those_of_json_text(tmp_path):
    def create_record(name, arguments, convert):
        properties = {key: {"type": "string"} for key in arguments}
        return {
            "messages": [*create_turns("a"), create_call(convert(arguments), name)],
            "tools": [{"name": name, "parameters": {"properties": properties}}],
        }

    for convert, body in ((dict, "b"), (json.dumps, None)):
        records = [
            create_record("forecast", {"city": "Oslo"}, convert),
            create_record("send", {"body": body}, convert),
        ]
        actual = prepare_text(tmp_path, create_call_template(), *records, suffix=".parquet")
        assert actual == prepare_text(tmp_path, create_call_template(), *records)
        assert actual[1] == f'forecast{{"city": "Oslo"}}</s>send{{"body": {json.dumps(body)}}}</s>'


def test_parquet_value_that_is_not_json_is_refused(tmp_path):
    messages = [create_call({"day": datetime.date(2024, 1, 1)})]
    with pytest.raises(DataError, match=r"row 1: .* 'arguments' as JSON text"):
        prepare_text(tmp_path, create_call_template(), messages, suffix=".parquet")


@pytest.mark.parametrize(("named_role", "expected"), [("user", "system"), ("developer",) * 2])
def test_developer_is_the_system_unless_the_template_names_it(tmp_path, named_role, expected):
    condition = f"message.role in ('system', 'user', 'assistant', '{named_role}')"
    template = CHAT_TEMPLATE.replace("in messages", f"in messages if {condition}")
    messages = [create_message("developer", "Be brief"), *create_turns("a", "b")]
    assert prepare_text(tmp_path, template, messages)[0].startswith(f"<s>{expected}\nBe brief</s>")


@pytest.mark.parametrize(("zero", "one"), [("0", "1"), (" 0.0", ""), (False, True), (0.0, None)])
def test_weight_may_be_spelled_as_text(tmp_path, zero, one):
    messages = create_turns(*"abcd")
    messages[1]["weight"], messages[3]["weight"] = zero, one
    assert prepare_text(tmp_path, CHAT_TEMPLATE, messages)[1] == "d</s>"


def test_date_is_constant(tmp_path):
    prefix = "{{ strftime_now('%A %d %b %Y %H:%M %Z') if strftime_now is defined }}"
    text, _ = prepare_text(tmp_path, prefix + CHAT_TEMPLATE, create_turns("a", "b"))
    assert text.startswith("Friday 26 Jul 2024 12:00 UTC<s>user")


def test_number_of_renderings_does_not_grow_with_the_replies(tmp_path, monkeypatch):
    calls, render = [], chat_template.render_jinja_template
    monkeypatch.setattr(
        chat_template,
        "render_jinja_template",
        lambda **arguments: calls.append(None) or render(**arguments),
    )
    prepare_text(tmp_path, CHAT_TEMPLATE, create_turns("a", "b"))
    short_count = len(calls)
    assert prepare_text(tmp_path, CHAT_TEMPLATE, create_turns(*"ab" * 500))[1] == "b</s>" * 500
    assert len(calls) == 2 * short_count


@pytest.mark.parametrize(
    ("template", "record", "cause"),
    [
        (CHAT_TEMPLATE, [*create_turns("a"), create_call()], "omits a tool call of message 2"),
        (
            CHAT_TEMPLATE,
            {"messages": create_turns("a", "b"), "tools": [{"name": "forecast"}]},
            "omits the definition of the tool 'forecast'",
        ),
        (
            CHAT_TEMPLATE.replace("in messages", "in messages if message.role != 'system'"),
            [create_message("system", "a"), *create_turns("a", "a")],
            r"omits the text of message 1 \(system\)",
        ),
        (
            create_template(
                "{{ message.tool_calls[0].function.name if message.tool_calls "
                "else message.content }}"
            ),
            [*create_turns("a"), create_call(content="One moment"), *create_turns("b", "c")],
            r"omits the text of message 2 \(assistant\)",
        ),
        (
            CHAT_TEMPLATE,
            [*create_turns("a"), create_message("assistant", "b", reasoning_content="because")],
            "omits the reasoning",
        ),
        (
            CHAT_TEMPLATE.replace("</s>", "{{ '</s>' if loop.last and not loop.first }}"),
            create_turns(*"abcd"),
            "does not end message 2 with </s>",
        ),
        (CHAT_TEMPLATE, create_turns("a", None), "neither 'content' nor 'tool_calls'"),
        (CHAT_TEMPLATE, [create_message("assistant", "a", weight=0.5)], "0 or 1 as the 'weight'"),
        (CHAT_TEMPLATE, [create_message("assistant", "a", weight="n/a")], "0 or 1 as the 'weight'"),
        (CHAT_TEMPLATE, {"messages": create_turns("a", "b"), "system": "c"}, "the field 'system'"),
        (create_call_template(), [create_call('{"city": ')], "'arguments' has invalid JSON"),
        (create_call_template(), [create_call(name="")], "a tool call with a 'name'"),
        (create_call_template(), [create_call('"{}"')], "JSON object as 'arguments'"),
    ],
    ids=lambda value: value if isinstance(value, str) and "{" not in value else "",
)
def test_conversation_that_would_train_wrongly_is_refused(tmp_path, template, record, cause):
    with pytest.raises(DataError, match=rf"chat\.jsonl, line 2: .*{cause}"):
        prepare_text(tmp_path, template, create_turns("a", "b"), record)
