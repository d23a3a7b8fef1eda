# Distant auditors counted no outage on a stream with a short deadline

Status: fixed

**Found by** a tester of the fix for [a flapping sentinel](flapping-sentinel-burns-pay.md), which caused it. With a deadline of 500 ms and round trips of 200 ms, a relay refused every connection
for three epochs. It had no case, and kept all of its pay. No release had the bug.

**Cause.** The path check gave the control's second handshake at most one deadline. A handshake takes three round trips, so every check failed, and the sentinel and the peers discarded every outage.

**Fix.** The check allows for the whole first handshake up to 1 s, as well as up to half a deadline. A lost SYN adds at least 1 s, so a shorter handshake shows the distance. Deadlines of 2 s or more are unaffected.

**What remains.** A handshake that exceeds both the deadline and 1 s plus half of it still fails the check: round trips above 350 ms at the least deadline, or above 670 ms at 2 s.

**Test.** `TestDistantSentinelConfirmsAnOutageOfAStreamWithAShortDeadline`.
