# A standby that supersedes an earlier publisher's run confirms nothing while one relay is down

Status: fixed

**Found by** an independent test of the clients, on real processes.

**Promise.** A message is confirmed once a majority of the stream's relays has acknowledged it (docs/publisher.md, Confirmation).

**Symptom.** In a partition, a standby runs on three of five relays, and an earlier publisher then claims a higher run on the other two. One of the three crashes,
the standby accepts a line, and the partition ends. The standby continues, and subscribers get every line, but it confirms neither that line nor any later one. `publish` waits for its
timeout and exits with 5: `4 of 5 relays have acknowledged sequence N, and 3 must`. It exits with 0 if the crashed relay returns, or if the earlier publisher reaches no relay.

**Cause.** `handleProof` (internal/stream/publishercore/election.go) sets `discardedUntil` for a relay that shows the other run. That relay then never counts for the
waiting messages, even after they have filled its gap, and so for no later one. `skipDiscardedMessages` fails those messages only if the remaining relays are too few
for a majority, and it includes the crashed one. `Flush` therefore neither succeeds nor fails until that relay returns or is replaced.

**Failed attempt.** A relay that states `fork_end` shows what the other run has hidden, so `handleProof` set `discardedUntil` only for the others. Three tests of internal/stream/publishercore then failed:
in `TestOnlyThePublisherThatStartedLastSurvivesLinkFaults` and one other the stream stopped for good, and in the third, messages that a majority had discarded did not fail. The field also
releases the later run to that relay, so a fix must first separate that from confirmation. Counting a stopped relay as one that has discarded was rejected on paper: every later `Flush` would fail although the relay may return.

**Fix.** [The ledger orders the runs](../../registered-runs.md). A publisher registers before it sends, so the earlier one yields and takes no relay. `TestPublisherThatReachedNothingYieldsToALaterOne` tests it.
