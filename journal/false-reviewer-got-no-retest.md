# A false reviewer's retests had nothing to review

**Found by** `test_p7_eight_false_reviewers_confirm_no_forgery_and_refuse_no_step`, after another fix had shifted its trace. None of the eight was evicted.

**Cause.** The retest needs an audit case on confirmed operands. In a large stage, only a sample of paths is confirmed, and that often contains
no whole share. Five attempts without a case ended the series of strikes.

**Fix.** The audits of those paths serve as cases then. The eight leave after 15 attempts. These cases test no review of a weight gradient.

**Cost.** A suspect reviews a case in attempts that had none for it. It was not measured.
