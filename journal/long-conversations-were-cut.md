# Long conversations were cut without a message

The rest of [a bug](replies-without-prompts.md) that a model tester found.

**Symptom.** The later replies of a conversation that exceeded a sample counted in the next sample, without its start. `evaluate --data` had the same fault.

**Cause.** `prepare-data` does not know `model.sequence_length`, and the run did not know the conversations' lengths or lines.

| Option | Result |
|---|---|
| Count only the first sample of each | Discards replies silently, and all of a corpus with long prompts |
| Repeat the system prompt and the last turns in each sample | The reply still lacks what it may refer to |
| **Refuse, and let `prepare-data` keep the replies that fit** | Chosen |

**Fix.** `NAME.meta.json` has the file, the line and the last counted position of the longest conversation. New data and `evaluate --data` are checked against it.
`prepare-data --sequence-length` ends a conversation after a whole reply, so that no reply trains without its end token, and prints how many it shortened and omitted.

**The same mistake elsewhere.** A next phase keeps the earlier `data.split_length`. With a longer sequence, the split cut conversations that fit a sample, and could hold out the middle of one. It now cuts none of up to four samples.

**Cost.** A corpus with one long conversation must be prepared a second time, unless the option was given. 20,000 conversations took 6.5 and 7.4 s, against 6.5 and 6.7 s, on busy cores.
Files of release 0.6.0 have no such record, and keep their samples.

**Tests.** `exceeds_a_sample` and `cuts_no_conversation` in `tests/data/test_chat_samples.py`, and `refused_until_it_is_shortened` in `tests/deployment/test_chat_run.py`.
