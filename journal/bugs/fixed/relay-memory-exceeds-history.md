# A relay's history takes 2.3 times history_mib

Status: fixed

**Found by** an independent test with 16 KiB messages.

**Cause and fix.** See [relay-heap-goal](../../relay-heap-goal.md).

**Test.** `TestHeapGoalFollowsTheLiveHeap` in internal/platform/heapgoal.
