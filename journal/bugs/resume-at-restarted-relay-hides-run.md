# A consumer that resumes at a restarted relay gets no gap for a hidden run

Status: open

**Found by** an independent test of the delivery, on real processes.

**Promise.** A confirmed message reaches every subscriber, or that subscriber is told of the gap. A resumed subscription starts at the publish time of the message
after which it resumes.

**Symptom.** A stream moves during a partition, and each side confirms a run. The partition ends, the standby closes, and one relay restarts cleanly.
Five consumers resume with `--after` a message that precedes the hidden one, and read until the stream is closed. Four report the gap. The one whose primary has restarted
reports none, and exits with 4. That happened in two of two runs; without the restart all five reported it. The second release has no proofs, so by reading none reports it there.

The [argument of impossibility](lasting-partition-hides-second-run.md) does not cover this: four reachable relays retain the resumed message, and none lies.

**Cause** (read, not traced). Only `SubscribeAck.after_proof`, or a later batch, dates the start (`backdateStart`, internal/subscribercore/branch.go, and its port). A primary
without that message sends no proof, and a repair asks for none. `recordBranch` then discards the branch as older than the subscription.
The first poll would correct that, after 150 to 300 s with five relays and the default epoch. A closure before it ends the polls, and a last answer has the branches but no `after_proof`.
A consumer that exits before it, and resumes after a later message, never gets the gap either. A relay that has joined since the message's run lacks it too.

**Not tried.** Polling the backups at once, until one supplies `after_proof`, when the primary has none.

**Test.** test/reproductions/clients/resume-at-restarted-relay-hides-run.sh.
