# A relay that joins during a partition confirms a superseded run

Status: fixed

**Found by** the seeded property test of the data path.

**Symptom.** A partition leaves a publisher with two of five relays, and a standby takes over on the other three. One of those three is
then replaced by a relay on the first publisher's side, which got its messages confirmed again. A subscriber that started in the standby's
run ignored them, and reported no gap.

**Cause.** The majorities of two routes need not share a relay, and the new relay has never heard of the standby.

**Fix.** A publisher keeps its route until half of those relays, rounded up, have shown their highest run since the change. They intersect every
majority, so a takeover stops the publisher. A relay that has left still shows its run. If too few answer for 5 s while the new route is reachable,
the publisher moves with an uncertain minority run at the present generation, which is above every earlier takeover. Nothing is confirmed until a
majority follows that run. A subscriber whose first run it bypasses reports the gap from 0, because the waiting messages lie below that run.
Two cases remained: [a gap that began too late](gap-begins-above-confirmed-message.md), and [an outdated route](outdated-route-confirms-second-run.md).

**Wrong guesses.** Asking only the remaining relays gives a false gap when a publisher learns of three healthy moves at once. Sending frames to
the new relays before counting them makes them witnesses of the superseded run's end. Refusing to confirm the waiting messages is simpler, but
every later `Flush` would fail after the loss of a majority. All three were rejected on paper.

**Cost.** A new relay hears the publisher one round trip later. After the loss of a majority, confirmation resumes 5 s later, and subscribers report
a possible gap; a `Close` in those 5 s fails. The first publisher then supersedes a standby that it could not see.

**Upgrade.** Subscribers report a possible gap when a stream moves while its publisher has lost a majority of the relays. A relay of the second release
that has left shows no run, so it counts as lost.

**Test.** internal/publishercore/route_change_test.go, the scenario `superseded_run_continues_above_the_first` of both subscribers, and
`TestEveryConfirmedMessageIsDeliveredOrInAGapAfterAMoveDuringAPartition` in test/datapath.
