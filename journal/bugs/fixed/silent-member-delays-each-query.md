# One silent ledger member delayed every query

Status: fixed

**Found by** [an independent check](../../fault-check-new-clients.md), with one of three members paused. In 20 s, long-lived clients waited 3 s in 7 of 9 to 31 calls for a missing stream, in four runs.
One client each of `GetNetwork` and of a busy account's `GetBalance` waited in all 7 calls. A killed member, which refuses connections, cost nothing.

**Cause.** The client moved a member to the end of its order also when that member had answered, with a refusal or with an answer that differed. That moved the silent one forward again.
A dispute also waited for every member before it asked again.

**Fix.** The client remembers which members have failed since their last answer. One that answered moves back only as far as those, and the first repetition of a dispute leaves them out.
The next repetition asks everybody, so a member that has recovered still outvotes a liar, one round later.

**Other options.** Moving the two members that agreed to the front needs no state, but a dispute still waits. Ending a dispute's wait once a majority has answered never hears a slow honest member.

**Tests.** `TestSilentMemberIsNotAwaitedAgain...` in client had 5 and 8 timeouts in five calls, and now at most one. `TestDisputeReachesAMemberThatFailedEarlier`.
