# After a move during a partition, a gap begins above confirmed messages

Status: fixed

**Found by** the seeded property test of the data path, and on real processes by an independent test of the publishers and subscribers. It was
the second case of [outdated-route-confirms-second-run](outdated-route-confirms-second-run.md).

**Symptom.** A subscriber starts in a standby's run. The stream moves, and the first publisher gets its waiting messages confirmed, which lie below
that run. When the partition ends, the subscriber's gap begins at its head. In each of three real runs, one or two of three subscribers lacked
about 32 confirmed messages that no gap covered. Without an exemption for the waiting message, 29 of 72 seeded histories failed.

**Cause.** The gap began at 0 only if the subscriber saw the first frame of the first publisher's next run. The standby's next run, a lost range or an
unproven end can come first.

**Fix.** Every way past that unseen frame is a possible gap, or a lost range that includes a run's start. The first of these now covers the range below
the subscription's start, in both subscribers.

**Rejected options.** Never confirming the waiting messages fails every later `Flush` after the loss of a majority, even without a standby. A mark
in the third run needs that run's publisher to have seen the hidden one, and helps with neither a lost range nor an end.

**Cost.** A subscription's first possible gap begins at 0 after a plain crash too. If it first loses a run's start, it reports two gaps. A subscription
that resumes after a sequence number reports nothing below that number, so a program that restarts before its first gap never gets this report.

**Test.** The three scenarios `*_earlier_runs` of both subscribers. `TestEveryConfirmedMessageIsDeliveredOrInAGapAfterAMoveDuringAPartition` in
test/datapath has no exemption. Its checker and that of test/robustness accept no gap for a message that was skipped before, so the wider range hides no
other loss from them.

**Independent check of the changed tests.** `requireUnknownEnd` and `crash_is_one_possible_gap` still compare the exact list of gaps. They fail if the gap
begins at the head, the first also without a gap, and the second also with a repeated one. One case was lost: with every unknown end beginning at 0, the whole
package passed. `TestUnknownEndBeginsAtTheHeadAfterAResumedStart` restores it. For a crash, the scenarios `gap_begins_at_the_head_*` cover that case.
