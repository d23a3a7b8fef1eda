# A sample that ages as a backup spins on an expired timer once its link is closed

Status: fixed

**Found by.** The first partition in virtual time, whose clock stopped at that sample.

**Symptom.** The sample asked for a Tick at a time that had passed, for as long as it waited for its controls. A real auditor runs that as a busy loop for
each such sample, and discards the downtime of every sample while it waits for a CPU. That effect was not measured.

**Cause.** The wake time included the switch to the live feed, which only a sample with a link clears. A sample closes its link when the relay's head is
far behind, as when a partition has cut off the publisher.

**Fix.** The switch sets the wake time only while there is a link. A later dial still switches at once.

**Cost.** None.

**Test.** `TestBackupSampleWithoutALinkSetsNoExpiredTimer` in internal/audit.
