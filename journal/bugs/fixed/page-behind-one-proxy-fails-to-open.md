# A page cannot open 70 subscriptions through one proxy

Status: fixed

**Found by.** A tester of the system's limits.

**Symptom.** With five relays behind one proxy, at a round trip of 100 ms, 11 to 13 of 70 subscriptions failed after 20 s. The others made about 470 dials.

**Cause, fix, cost and test** are those of [distant-page-fails-to-open](distant-page-fails-to-open.md). All 70 then opened in 23 s, with 70 dials.
