# The first retained epoch lost its reasons

Status: fixed

**Found by** a tester of the operator's tools, from the code, and shown on real processes.

**Symptom.** `234 less than in the previous epoch from stream "prices"` became `reduced pay from stream "prices"`, which says that the previous epoch paid no more.
It happened to the first epoch within the retention, which is the one that a refusal tells the user to select.

**Cause.** The reasons compare an epoch with the two before it. The node took a pruned epoch for one without pay.

**Fix.** The archive keeps the payments of two more epochs than it answers for.

**Other option.** Refusing the reasons of the first two retained epochs gives each kind of query another first epoch.

**Cost.** Two epochs of payments. An archive that the fourth release has pruned lacks them until its next pruning, within a thirtieth of the retention.

**Test.** `TestRetentionChangesNoAnswerThatItDoesNotRefuse` in internal/ledger/archive, and `tools/retention-erases-reasons` in test/reproductions.
