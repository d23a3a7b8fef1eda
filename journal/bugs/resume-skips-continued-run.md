# A resumed subscription misses a hidden run if each side of a partition has a takeover

Status: open

**Found by** an independent test of the clients, on real processes.

**Promise.** A confirmed message is delivered, or lies in a reported gap.

**Symptom.** A stream moves during a partition. A consumer resumes with `--after` in run B of the new route. The old route then confirms a message of the lower run A,
and its standby C continues A. A standby D follows B last. After the partition the consumer has only the possible gap between B and D, which omits A.

**Cause** (read). A is an ancestor of C, so only C is a branch. `checkBranches` drops it, because the gap between B and D includes it. That gap begins at the last
message only in a resumed subscription. If A was busy, its last batch used to be a branch of its own, until the fix of
[subscription-after-takeover-gets-late-gap](subscription-after-takeover-gets-late-gap.md).

**Test.** test/reproductions/clients/resume-skips-continued-run.sh.
