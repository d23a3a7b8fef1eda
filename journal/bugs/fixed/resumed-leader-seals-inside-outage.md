# A resumed leader dates a seal inside the outage

Status: fixed

**Found by.** A rerun of the reproduction of a pay update that an outage delays, which failed in 11 of 15 runs.

**Symptom.** After a pause of the ledger for 9 s, a seal was dated 2.6 s into the pause. That time became a late round, was paid without a service report, and was carried to the next epoch at the old price.

**Cause.** `getAgreedTime` used the peers' reports of any age, so the resumed leader sealed at their old clocks plus the permitted lead.

**Fix.** A leader proposes no seal until a majority of the voters has reported within that lead. The reproduction then held in eight of eight runs.

**Cost.** The first seal after a pause waits for a peer's report. A report that waited in a socket through the pause still counts as recent; that case was not tested.

**Test.** `TestResumedLeaderSealsOnlyAfterARecentReport` in internal/ledger/member.
