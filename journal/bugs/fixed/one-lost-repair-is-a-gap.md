# One repaired batch that the only honest relay lost was a gap

Status: fixed

**Found by** reading the report of a run at full scale, in which honest relays lose 0.9% of their frames. That this was its cause is inferred, not shown.

**Cause.** A relay was asked once for each range. If it omitted a batch, and every other relay refused, the batch was a gap.

**Fix.** A relay that has supplied a missing batch before is asked a second time. Asking all relays twice would double the dials of every true gap. Two losses in a row are still a gap.

**Test.** The vector `only_useful_backup_loses_a_repair` in internal/stream/subscribercore.
