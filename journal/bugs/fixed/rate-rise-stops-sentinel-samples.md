# After a stream's rate rises, the sentinel stops sampling its dropper

Status: fixed

**Found by** an independent test of the audit and the court.

**Promise.** A relay that drops at least 10% of its traffic is ejected within three epochs.

**Symptom.** Eight relays, 1.8 million deliveries an epoch and `T` = 20 s. A relay starts to omit half of its batches as its stream rises from 0.3 to 1,500 messages/s.
In three of three runs it was active after four epochs, and nothing was withheld. `relay quality` showed over 200 failed samples in the first epoch, and
then complaints but no sample. At a constant high rate it is ejected after 0.6 epochs. Before the fix of
[silent-relays-exhaust-sentinel](silent-relays-exhaust-sentinel.md), two runs with the rise took 1.6 and 2.5 epochs.

**Cause** (read). Samples that were planned for the old rate cost several hundred times their estimate. `openSample` (internal/audit/engine.go) then multiplies the
estimate for the new rate by that `costOverrun` factor, which exceeds the whole budget. Only an ended sample lowers the factor, and none opens any more.
Each loss report renews the suspect, and so keeps the factor.

**Fix.** The reservation adds the mean excess of a sample, in messages, and no longer multiplies. A relay with no running sample reserves only the estimate, so that a later sample can
always correct the mean. Three runs then took 1.5, 2.3 and 2.5 epochs.

**Cost.** One sample of each suspect can overdraw the budget. The shipped scenarios' share of audit traffic was not measured again.

**Test.** `TestOverrunAtAnOutdatedRateLeavesLaterSamplesAffordable` in internal/audit.
