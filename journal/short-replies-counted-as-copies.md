# Distinct short replies counted as copies, and left no held-out loss

**Found by** a model tester, with questions about shared passages, a fixed instruction after each question, and answers of three words.

**Symptom.** `evaluate` failed and blamed near-duplicates, although every question and answer was distinct. With a quarter of long answers, the loss silently covered only those.

**Cause.** Passages that overlap a template are not looked up. A reply that is shorter than a passage and follows a template thus had none, and `0 >= 0.4 * 0` called it shared.
In a large held-out part, which samples an eighth of the passages, the same happened without a template.

**Options.** Calling such a reply distinct would hold out a trained copy whose question was only reworded. Looking up all passages that overlap a template would match any two replies with the same first word.

**Fix.** A reply without a passage is decided by its last one, which holds all of it. That passage is always looked up, and does not count for the rule on long replies, so fixed labels are treated as before.

**Cost.** Not measured. For a large held-out part of conversations, the scan consults its filter at each token, and not at an eighth of them. It is cached.

**Test.** `test_short_reply_after_a_template_is_a_copy_only_if_it_recurs`.

**The first version was wrong.** It took one passage for each conversation. A second model tester then held out copies that differed only in the last of five replies, and lost the whole loss to a shared "You are welcome".
Each reply now has its last passage, and one that is a template is ignored. `test_every_short_reply_counts_unless_it_is_a_template` has both cases.
