# The status named the initial copy while the workers downloaded

A model tester saw "storing the initial state on two machines" for 230 s at the start of 2,048 workers.

**Cause.** The copy was one of 129 transfers on each verifier's uplink, so it ended last, and its cause replaced that of the downloads.

**Fix.** The cause now counts the downloads, and names both. The order is unchanged: the first attempt needs both, so on a full uplink a priority for the copy would gain nothing, by calculation.
Below that, it would delay the downloads, which the workers' own links limit.

**Test.** `status_names_the_downloads_that_share_the_uplink`.
