# A subscriber's own outage counted as its primary's loss

Status: fixed

**Found by** `TestOutageOfSubscriberCostsNoMessageAndAccusesNobody` in test/datapath, in about 1 of 15 runs on a busy machine.

**Cause.** A backup delivered a batch first, and the subscriber's path failed while the primary's copy was in flight. One deadline later the batch counted as lost, although no relay answered.

**Fix.** An overdue batch counts only while some relay answers.

**Test.** The vector `own_outage_just_after_a_backups_batch_is_no_loss` in internal/stream/subscribercore.
