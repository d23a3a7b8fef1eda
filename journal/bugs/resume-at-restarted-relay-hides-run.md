# A consumer that resumes at a restarted relay gets no gap for a hidden run

Status: fixed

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

**Fix.** Until a relay has dated the resumed message, the first round of polls has no delays (`needsResumeDate`, internal/subscribercore/branch_poll.go, and its port).

**Cost.** A subscription that resumes after a message which no relay retains connects once to each backup, one at a time.

**Limit** (by reading). The gap follows the start by one handshake for each backup asked, and by 15 s for each frozen one. An exit or a closure in that time still precedes it.

**Test.** `branch_after_a_message_that_only_a_backup_retains` of `TestBranchSourceScenarios` in internal/subscribercore, whose vector the port replays.
