# A failed save discarded the measurements of `sponsor sla`

Status: fixed

**Found by** a tester of the operator's tools, from the code, and shown on real processes.

**Symptom.** While the sentinel's disk was full, `sample_count` fell at each minute's save, and the command exited with 0. The samples of that time were gone for good.

**Cause.** The store emptied its unsaved sums before it read and wrote the day's file, and only logged a failure.

**Fix.** Sums leave the memory only after a successful write. After a failed one the store keeps the whole day, because the file may have been replaced all the same,
and adding the same samples again would count them twice.

**Cost.** The sums of each day on which saving fails stay in memory.

**Test.** `TestFailedSaveLosesNoMeasurement` in internal/sponsor/servicelevel, and `tools/failed-save-drops-service-levels` in test/reproductions.
