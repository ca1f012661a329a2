# A shortened conversation lost its system message

A model tester suspected it from the code, and a test with a template like Mistral's reproduced it.

**Symptom.** With `prepare-data --sequence-length`, a long conversation trained without its system message. Even one whose system message exceeded the limit was kept.

**Cause.** The option cut the tokens of the whole conversation. Such a template puts the system message, and the tools, in the last question, which was cut.

**Fix.** The messages are cut, and the rest is rendered again until it fits. That also covers templates that keep only the last reply's reasoning, or end it with another token.
A bisection over the replies was rejected, because the length does not grow with their count if only the last one keeps its reasoning.

**Cost.** A shortened conversation is rendered at least twice, the second time on the writing thread. Not measured. Other conversations are not affected.

**Tests.** `shortened_conversation` in `tests/data/test_chat_templates.py`.
