# An epoch's end hides a part of an outage from the receipts

Status: open

Known issue (Droppers): An unreachable relay keeps up to 20 s more of its pay if its outage crosses an epoch's end.

**Found by** the history checker's `withholding`, twice: a partition of 9 s cost 1.35 s of pay, for a bound of 1.5 s. Its probes then started at two fixed phases of an epoch, until the [review of loosened checks](../loosened-checks.md).

**Promise.** P8: downtime is excused only if it is unpaid.

**Symptom.** In the subscriber's model a silence of 9 s, with a deadline of 5 s, claims 4 s or more within one epoch. It claims 1.68 s if the epoch ends after 6 s.
Six more partitions on real processes, 5 to 7.5 s before an epoch's end, cost 1.84 to 2.67 s, so the check fails only now and then.

**Cause.** Each epoch's claim ends with the last request that the relay has left unanswered. A dial that is still pending at the epoch's end counts for neither epoch.

**Possible fix.** Hold the claim until that dial has ended. A receipt has `T/2`, and a dial takes at most 20 s. It was not tried.

**Test.** `TestEpochEndShortensNoOutage` in internal/stream/subscribercore, an expected failure. `make robustness` can report it.
