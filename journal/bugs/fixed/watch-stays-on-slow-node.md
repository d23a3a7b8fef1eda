# After a ledger outage, a watch no longer leaves a node whose link turns slow

Status: fixed

**Found by** an independent test of the fix of [large-responses-fail-on-slow-link](large-responses-fail-on-slow-link.md), on real processes. That fix caused it.

**Promise.** A watch treats two missed heartbeats plus 1 s as a dead node, and fails over (docs/api.md).

**Symptom.** All three nodes restart. Later the link of the node that an issuer watches falls to 24 kbit/s, and the sponsor imports 2,000 streams. The issuer refused the last
stream for 51 s in two of two runs, although two nodes were healthy. It took 6 to 7 s before that fix, and 11 s without the restart.

**Cause.** `receiveStream` (client/stream.go) read `hasTriedAllNodes` once. The watch that follows an outage thus counted every byte as a message for as long as it lived.

**Fix.** That mode ends at the first complete update, from which the watch can resume. An earlier end would never let a view of several parts arrive. The reproduction then took 11 s.

**Cost.** On a slow link of the client's own, each large update first loses an attempt on every node. A query or first update that reaches a slow node just after an outage still waits for it.

**Test.** `TestWatchAfterAnOutageLeavesANodeThatTurnsSlow` in client.
