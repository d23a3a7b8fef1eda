# One silent ledger member can delay every query

Status: open

Known issue (Ledger and access): While a ledger member is paused or drops packets, a client can wait 3 s for each query, and a command up to 9 s. The answers are right.

**Found by** [an independent check](../fault-check-new-clients.md), with one of three members paused. In 20 s, long-lived clients waited 3 s in 7 of 9 to 31 calls for a missing stream, in four runs.
One client each of `GetNetwork` and of a busy account's `GetBalance` waited in all 7 calls; three others of each waited at most once. A killed member, which refuses connections, costs nothing.

**Cause.** `nodePool.failOver` moves a member to the end of the order, also one that has answered, and so moves the silent one forward again. `callTwoMembers` does that when the
second member's answer is a final error. By reading, it also happens after two answers have differed, and the next wait of 3 s then makes two answers differ again.

**Fix to try.** Not failing over after a final error passes the test, but leaves the second case. Members that have answered should stay before those that timed out. A dispute must still reach every member.

**Test.** `TestSilentMemberIsNotAskedAgainWhileTwoOthersAnswer` in client, for the first case.
