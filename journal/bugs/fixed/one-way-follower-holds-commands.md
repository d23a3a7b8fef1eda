# A follower that hears its leader but cannot reach it holds its commands

Status: fixed

Closed without a change: the behavior is as intended.

**Found by.** A reading of the code; see [slow-entries](../../slow-entries.md).

**Attempt.** On real processes, with three ledger nodes and nine relays, a firewall dropped one follower's packets to the
leader for 17 s, in two epochs. The follower showed `no_majority` and ended its watches, because its read barrier needs the
leader too. All 31 transfers were acknowledged within 0.22 s by the other nodes, and both epochs were paid in full.

**Conclusion.** A command that reaches the follower before it notices waits for the client's attempt timeout, and is then
sent to another node under the same request ID. No change was made.

**Test.** `TestFollowerThatCannotReachItsLeaderFailsReadsAndDropsExpiredCommands` in internal/ledger/replica/consensus.
