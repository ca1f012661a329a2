# After turnover, a move lowered the donor's quorum

**Found by** a model tester, on separate processes. Two of a stage's four workers left, and two colluders joined. An outage at another stage took one honest worker, and the other went offline.
The colluders, 2 of 6 members, then committed 34 to 37 forged steps.

**Cause.** The quorum exceeds a third of the highest attendance and of the members. The second count omitted those that had moved, so the move lowered it from 6 to 5, and the quorum from 3 to 2.
[The earlier fix](shrunken-donor-was-a-quorum.md) was tested only without turnover, where the highest attendance hides that. The test for a stage of up to 32 members, whose auditors may be chosen by speed, used the same count.

**Fix.** Both count every member, wherever it is assigned.

**Cost.** A newcomer now raises a donor's count as it does any other stage's. With 5 live and 15 moved members, the stall ends after three newcomers, where two had sufficed.

**Tests.** `test_move_after_turnover_lowers_no_quorum`, and `test_moved_members_count_like_absent_ones`, which compares the two over random histories.
