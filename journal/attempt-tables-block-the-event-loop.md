# Opening an attempt blocked the verifier

An independent model tester of pretrained models found that a verifier with a vocabulary of 128,256 was declared failed when its attempts opened.

`StageTasks` copied the embedding or the head, made two more passes over the head, and copied the checksum's channels of every
matrix, all on the event loop. Four attempts at two stages left `Poll` unanswered for over 2 s.

Above a million parameters, a thread makes these copies while the first tasks run, and the inspections wait for it. The baselines are
still frozen when the attempt opens. The unfetched part of a shadow upload was also zeroed on the event loop. Nothing reads it, so it stays as it is.

`test_large_stage_copies_its_tables_once_and_off_the_event_loop` shows it.

**Cost.** One task on a thread for each attempt of a large stage. It was not measured.
