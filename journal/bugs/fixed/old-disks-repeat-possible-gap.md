# After many relays return on old disks, a publisher causes a possible gap every 10 s

Status: fixed

**Found by.** The history checker's `gaps`, on seed 4 with a changed `injectRelayFaults`: every second relay fault is a shared outage, always on old disks.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest. Each move or return on an old disk explains at most one.

**Symptom.** With one or two of its five relays down, a publisher logged "too few of the previous route's 5 relays have answered" three times, 10 s apart. Each started a run with a possible gap.
Once the subscriber got nothing for about 20 s. No message was lost. It showed in two of two runs, the second with `--faults 50`.

**Cause, in part.** A build that logged each feed's state showed this cycle once: a relay acknowledges nothing for 5 s, `retryFeed` attaches it again, it still states `may_have_forgotten`, and `advanceRouteChange` gives up 5 s later.
A relay clears that field only on the publisher's frame of its highest run, and the publisher does not remember that its new run has answered it.
Why those relays took no frame was not logged. The first two runs lacked the fix of [raised-run-deadlocks-publisher](raised-run-deadlocks-publisher.md), which may explain them.
The logged cycle had that fix, and followed half-open connections. Both runs of that build, with `--faults 32`, also had one other gap that `gaps` reported.

**Cause in the model.** One schedule gives the same cycle without end, with honest relays. They lack a batch of run 1, and have a subscriber's proof of run 2, which has no batch. The publisher is at run 3.
They discard the batch, and `maySendGeneration` holds back run 3 until they acknowledge it. The earlier fix releases only the runs through the one that a relay shows, and run 2 has no frame to send. Nothing is confirmed meanwhile.

**Wrong guess.** A restore that lost a move, as in the first run. In the second the repeats began before any restore.

**Failed attempts.** The publisher's model did not repeat a gap in 1,500 random schedules of old disks and copies between peers. Its relays answer at once, unlike real ones.

**Fix.** A publisher holds back no run from a relay that follows a later run than the batches it was sent, and that states `fork_end`. The next frame opens a gap, which the publisher fills.
If another publisher's run has taken those sequence numbers meanwhile, `fork_end` shows it, and the relay confirms none of them. The rules for a possible gap are unchanged.

**Cost.** Such a relay receives those batches twice.

**Limits.** The history checker's runs were not repeated with the fix, so only the matching cycle links them to this cause. A relay that answers `Attach` and takes no frame for 5 s for another reason is still suspended again.
A relay of the second release states no `fork_end`, so the later run is still held back from it until a peer or subscriber shows it.

**Test.** `TestReturnOnOldDisksCausesOnePossibleGap` in internal/publishercore had six possible gaps in a minute without the fix. `TestRunAfterAnEmptyRunConfirmsNoMessageThatATakeoverReplaced` covers the takeover.
