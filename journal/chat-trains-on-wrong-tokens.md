# Conversations trained on the wrong tokens

Model testers found nine ways in which `prepare-data --format chat` wrote wrong data with exit status 0.

| How it showed | Cause | Now |
|---|---|---|
| The user's questions counted, if the template moves the system message | A reply began where the prompt and the document first differed | Only the text after the preceding message is compared |
| No end token counted, if it has `rstrip` | A token was classified by its last character | A token counts if it overlaps the reply |
| All later turns counted, if only the last reply has an end token | Ranges were not checked | Refused: a range has another message's marker |
| A message's text became a `normalized` special token | The normalizer removed the escape before the match | The special tokens are compared with the text's, and a second encoder matches them literally |
| `"weight": "0"` counted | Only the number was tested | Parsed. Anything but 0 or 1 is refused |
| Parquet added null arguments | Nulls were removed only at a message's top level | Removed at every level, but not inside JSON text |
| OpenAI's `arguments` were encoded twice | They are text, and most templates serialize them | A probe selects the form that the template needs |
| A tool call became an empty reply | The template ignores `tool_calls` | Refused |
| A `developer` message vanished | The template has no such role | Rendered as `system` |

Reading the real templates showed more of the kind. Mistral v0.3's and Nemo's drop the system message of every conversation that ends with a reply, and reject
OpenAI's call IDs. DeepSeek-R1's drops the last reply's reasoning. Llama 3.2's and SmolLM3's print the date, so the tokens and the held-out split changed daily.
OLMo 3's ends the last reply with another token than the earlier ones. An opening reply never counted, and `function_call`, `refusal` and a record's `system` were ignored.

The common cause is that the code inferred what a template did, and never checked.

## The design: markers

Each conversation is rendered twice: as it is, and with a random number at both ends of each message and after each call's name. Without the numbers, both texts must
be equal. Their positions show which messages the template rendered, and where.

| Option | Why not |
|---|---|
| Search for each message's text | "a" occurs in "assistant", and templates trim, split and serialize the text |
| `{% generation %}` | Few templates have it, and those disagree on the header and the line break after the end token |
| One document for each reply | Exact for every template, but quadratic in tokens, and unlike `transformers` |
| Noncharacters as markers | `repr` and `tojson(ensure_ascii=true)` escape them. The former escape of special tokens had this bug |
| Markers at the very ends of the text | Templates test `startswith('<tool_response>')` and remove `/no_think`. So markers go inside the outer tags |

Wrong guesses: I first gave each message its own marker, but Mistral's template compares messages with `==`. I then restored the system message from the last reply's
prompt, but after a tool's result that prompt lacks it too. It now comes from the prompt after the last question.

## Checks

`tests/data/test_chat_templates.py`: 41 of its first 48 cases failed before the fix, and the others are controls.

I also ran 12 conversations through each of the templates in TRL's collection, on byte-level tokenizers. No accepted conversation counted another message's text,
or lost a message. The tokens differed from those of `transformers` only in the cases that docs/data.md lists. Where a template has `{% generation %}`, the masks differed in the text after the
end token, in the header, or in a prefilled `<think>`. The templates of GLM (no end token), LLaVA and Idefics (content as parts) are refused, and so are tool calls with those of
Gemma 4, gpt-oss and DeepSeek-R1-Distill, which do not end them with the reply's end token.

Then 250 conversations of random tags, special tokens, commands and white space, with 19 of those templates: 4,716 were accepted and none was wrong by the same checks.
The 34 refusals were Mistral's templates with a system message and a blank question or reply. Of 47 variants of a file as people save it, none was misread, but a tool's keys
are rendered in the file's order, as in `transformers`. The tokenizers of Qwen3 and TinyLlama were not available, so only SmolLM2's is a real one.

## Cost

Seconds of `prepare-data --format chat` with SmolLM2's tokenizer, in three alternating runs on 3 cores of a busy machine. The tokens are equal.

| Conversations | Messages in each | Before | After |
|--:|--:|---|---|
| 1 | 2 | 4.1, 3.8, 3.9 | 3.3, 4.1, 4.8 |
| 20,000 | 2 | 8.0, 8.0, 10.1 | 9.8, 9.2, 13.1 |
| 2,000 | 20 | 7.6, 9.0, 9.8 | 6.4, 9.8, 8.3 |
| 10 | 1,000 | 22.6, 25.2, 23.9 | 5.2, 6.3, 5.5 |

With Qwen3's template, the last row took 81.4 s and 8.4 s, in one run each. A conversation now takes three renderings, where it took one more than its replies:
a prompt's ending is reused for later replies while it matches. Sharing it among conversations would save the third, but SmolLM3's depends on the system message.
