# A consumer that resumes at a restarted relay gets no gap for a hidden run

Status: fixed

**Found by** an independent test of the delivery, on real processes.

**Promise.** A confirmed message reaches every subscriber, or that subscriber is told of the gap. A resumed subscription starts at the publish time of the message
after which it resumes.

**Symptom.** A stream moves during a partition, and each side confirms a run. The partition ends, the standby closes, and one relay restarts cleanly.
Five consumers resume with `--after` a message that precedes the hidden one, and read until the stream is closed. Four report the gap. The one whose primary has restarted
reports none, and exits with 4. That happened in two of two runs; without the restart all five reported it. The second release has no proofs, so by reading none reports it there.

The [argument of impossibility](lasting-partition-hides-second-run.md) does not cover this: four reachable relays retain the resumed message, and none lies.

**Cause.** Only `SubscribeAck.after_proof`, or a later batch, dates the start (`backdateStart`, internal/subscribercore/branch.go, and its port). A primary
without that message sends no proof, and a repair asks for none. `recordBranch` then discards the branch as older than the subscription.
The first poll would correct that, after 150 to 300 s with five relays and the default epoch. A closure before it ends the polls, and a last answer has the branches but no `after_proof`.
A consumer that exits before it, and resumes after a later message, never gets the gap either. A relay that has joined since the message's run lacks it too.

**Fix.** The order in which a branch and the date arrive no longer matters, in both subscribers.

- Every request of a resumed subscription names its message (`SetMode.resumed_sequence`), so a live backup and the dials at a closure supply the date too.
- A branch that precedes the start is kept, and judged again whenever the start moves back.
- While the date is unknown, the first round of polls has no delay.

Polling was the first fix, and was incomplete: a closure ends the polls, and a live backup is never polled.

**Cost.** One more field in `SetMode`. Up to one handshake with each backup for a resume whose primary lacks the message. A frozen backup delays the
next poll by its timeout, and [deliveries wait meanwhile](lasting-partition-hides-second-run.md) if a branch may be owed.

**Test.** The scenarios `branch_after_a_message_that_only_a_backup_retains`, `resume_is_dated_at_the_closure`, `resume_is_dated_by_a_live_backup` and
`resume_without_a_date_polls_each_backup_once`, in both subscribers. The script on real processes passed with and without the restart.
