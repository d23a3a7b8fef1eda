# A leader whose clock is ahead seals too few rounds

Status: fixed

**Found by.** An independent test of the ledger and presence.

**Symptom.** With the leader's clock 60 s ahead, the ledger sealed 178 to 212 of 240 rounds, and 190 to 203 before commit 7ecd093. The presence grace and the court's deadlines count rounds, so they lasted longer.

**Cause.** `getAgreedTime` limited the seal's time by the peers' clocks as last reported. For a leader at that limit, time advanced only when a report arrived, which is every one to two rounds.

**Fix.** The limit includes the reports' age on the leader's monotonic clock. Six runs then sealed 240 of 240 rounds.

**Cost.** None known. The ledger's time still leads a majority's clocks by at most two rounds and 2 s.

**Test.** `TestLeaderWithAFastClockSealsBetweenItsPeersReports` in internal/ledger/member.
