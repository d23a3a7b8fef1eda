# A change of the relay count after the last run gives a needless possible gap

Status: fixed

**Found by** an independent test of the fix for [missed-shrink-proves-wrong-end](missed-shrink-proves-wrong-end.md).

**Promise.** A closure with every relay healthy reports no gap.

**Symptom.** The publisher exits, `relay_count` changes from 7 to 5, 7 to 3 or 3 to 7, and the stream closes. Subscribers get every message, and then a possible gap.
So they do if most relays are replaced after the last run, although those that have left still hold the evidence.

**Cause.** Only a publisher's frame shows a relay that no larger route is in use, or that a relay which has joined lacks nothing. Without one, a majority of the last route need not
intersect every majority that could have confirmed a later run.

**Not tried.** The subscriber could count the answers against the largest stated count, and not only against the last route: 4 of 5 would do after 7. That covers no fall to under half,
and no rise. It also needs an answer that is final for new subscribers and uncertain for those of the second release.

**Fix.** [The ledger orders the runs](../../registered-runs.md). The last grant has the last run's end, whatever the relays are. The stream simulation's `clean` profile changes their count and permits no gap.
