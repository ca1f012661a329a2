# Growth of a verifier's memory

## Problem

In the churn soak, a verifier's resident set still grew by 0.4 MiB for each 1,000 steps. We expected a
container that gains an item a step, and reading found none.

A thread in each verifier then logged `mallinfo2`, SQLite's memory and Python's block count every
30 s. After step 3,000 the allocated bytes stayed within 1 MiB, while the heap grew in jumps of 2 or
4 MiB. So nothing leaked on Python 3.11: large, short-lived blocks no longer fitted the holes between
small ones. SQLite's page cache explains 2 MiB of the first 1,500 steps.

## Changes

The figure is the growth of three verifiers together from about step 3,000 to step 9,500, in one run
each. The runs had different machines and loads, apart from the second and third.

| Code | MiB | Cause that it removes |
|---|--:|---|
| Before | 12.8 | |
| A read allocates at most the size of the file | 10.0 | `file.read(4 MiB)` allocated all of it for a blob of a few KB. Two verifiers jumped by 4 MiB at the blob scrub. |
| And blob paths are strings | 6.0 | `pathlib` interns each name, and each step has new ones. Python 3.11 reallocates its table of interned strings. |
| And a closed connection drops its stream | 0.0 | Each left a cycle of 14 small objects, which waited for a full collection. That came rarely, or never. |

On Python 3.12 the interned names were a true leak, since that version never frees them: 100,000 blob
paths retained 14.9 MB, against 0.4 MB on 3.11 and 3.13. No soak was run on 3.12.

## Doubts

The last row also includes other changes of that hour, which allocate fewer temporaries. In a control
on an overloaded machine, without huge pages and without the last change, one verifier ran a full
collection every 45 s. It grew by 1.0 MiB in about 4,000 steps, and the other two by 0.9 and 1.3, so the
cycles are not the whole cause. Those jumps came at the same times on all three, which suggests new
peaks of work in flight. An overloaded machine may therefore still add a page now and then.

Rejected: a periodic `malloc_trim`. It would hide fragmentation instead of removing it, and it splits
the huge pages that the launcher uses for speed.
