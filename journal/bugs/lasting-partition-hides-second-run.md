# A run on an outdated route is reported only after the partition

Status: open

**Found by** the design of the fix for [outdated-route-confirms-second-run](outdated-route-confirms-second-run.md).

**Symptom.** A publisher and a majority of its relays are cut off and miss a move. A standby takes over on the new route, and both get messages
confirmed. A subscriber of one run reports a gap for the other only once an honest relay of the old majority reaches the new route. One that ends
earlier, by itself or with its stream, reports none.

**No fix is possible** while a majority confirms during a ledger outage, a standby takes over from a crashed host, and a subscriber that keeps up has no gap.
Let X be the cut-off side, and Y the rest.

1. In a first history Y has crashed. X must confirm, because this is a ledger outage with a minority of the relays down.
2. In a second X has crashed. The standby must confirm, and a subscription that starts in its run must have no gap.
3. In a third both run, and no packet passes. X has the inputs of the first history, and Y those of the second.

So until a packet of X arrives, a message is confirmed that the subscriber neither receives nor reports. Three more cases have the inputs of a history without a loss:

| The subscriber reports nothing if | Because it looks like |
|---|---|
| Every host that had the message lies, never returns, or has crashed and lost it | The second history. |
| The hidden run's last frame is dated before the subscription, through the error of a clock | A run that ended before the subscription. |
| The publisher key was replaced before the subscription | A forgery by that key's thief, which could give every later subscription a gap. |

**Not covered by that argument.**

- Only live feeds carry the proof. A primary that omits it and delivers everything else hides the run from a subscriber without a live backup.
  The subscriber would have to poll the other relays, or a running publisher start an uncertain run. Neither was tried.
- A proof under a replaced key is ignored by a subscription that began before the replacement too.
- Only relays carry the proof. If each of the old majority crashes during the run, and hears of the move before it hears the publisher again, only the
  publisher still has it. A clean stop keeps it.
- A relay keeps the proofs of 16 runs. Whoever replays 16 later ones displaces it.
- If both runs start in the same sixteenth of a second, neither supersedes the other at the exchange. A subscription that starts after it reports nothing.
- Relays and subscribers of the second release neither send nor read the proofs.
- A consumer that resumes with `--after` once the partition has ended gets no gap, because the hidden run's sequence is below its own.
- The stream is [closed during the partition](closure-hides-second-run.md).

An independent check found the last two on real processes, and could not break the argument for the time of the partition.

**Test.** `TestStandbyOnAnOutdatedRouteSupersedesNoRunSilently` in internal/publishercore is an expected failure.
