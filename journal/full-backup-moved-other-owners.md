# One backup's full disk moved unrelated owners

A model tester saw two stages swap owners during a failover, which restarted the load and took 53 s in all. The disk's level was not recorded, but `place_stages` gave that plan for one full backup.

**Cause.** If any stage had outgrown a substitute, the planner returned every stage to its default holders.

**Fix.** That case is deleted. The plan that retains the other holders already replaces the full one, and the other plan still wins if it has fewer shortages.

**Tests.** `full_disk_of_a_backup`. `standby_that_it_has_outgrown` required an unrelated backup to move too, and now requires that it stays. No real run was repeated.
