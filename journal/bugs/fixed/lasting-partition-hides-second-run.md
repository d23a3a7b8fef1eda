# A run on an outdated route is reported only after the partition

Status: fixed

**Found by** the design of the fix for [outdated-route-confirms-second-run](outdated-route-confirms-second-run.md).

**Symptom.** A publisher and a majority of its relays are cut off and miss a move. A standby takes over on the new route, and both get messages
confirmed. A subscriber of one run reports a gap for the other only once an honest relay of the old majority reaches the new route. One that ends
earlier, by itself or with its stream, reports none.

**No fix is possible** while a majority confirms during a ledger outage, a standby takes over from a crashed host, and a subscriber that keeps up has no gap.
Let X be the cut-off side, and Y the rest.

1. In a first history Y has crashed. X must confirm, because this is a ledger outage with a minority of the relays down.
2. In a second X has crashed. The standby must confirm, and a subscription that starts in its run must have no gap.
3. In a third both run, and no packet passes. X has the inputs of the first history, and Y those of the second.

So until a packet of X arrives, a message is confirmed that the subscriber neither receives nor reports. Four more cases have the inputs of a history without a loss:

| The subscriber reports nothing if | Because it looks like |
|---|---|
| Every host that had the message lies, never returns, or has crashed and lost it | The second history. |
| The hidden run's last frame is dated before the subscription, through the error of a clock | A run that ended before the subscription. |
| The publisher key was replaced before the subscription | A forgery by that key's thief, which could give every later subscription a gap. |
| It resumes with `--after` a message that is later than the hidden run's last frame, or that no relay retains and whose successor is later. That includes a consumer that exits before any relay has shown it the branch | A consumer that first subscribed after that run had ended. A sequence number does not say when it did. |

An independent check could not break the argument for the time of the partition. It found the cases of `--after` and of a
[closed stream](closure-hides-second-run.md) on real processes.

**Fixed cases that the argument does not cover.** The scenarios run in both subscribers.

| Case | Fix | Cost | Test |
|---|---|---|---|
| The primary withholds the proof, or never gets it | A subscription polls each backup once in the retention time. | A handshake every 150 to 300 s with five relays and the default epoch, and every 21 to 41 s with 30. At a full relay it can displace a reserve ticket or a backup. The gap waits for the poll. | `branch_that_only_the_last_backup_shows` |
| The key is replaced after the subscription began | Relays keep the old key's proofs, ranked last, and announce those below their highest run. They move no head. | The key's thief can give those subscriptions a possible gap. | `branch_of_a_key_replaced_after_the_start`, `TestBranchOfAReplacedKeyIsAnnouncedOnlyBelowTheHighestRun` |
| Both runs have one generation | Any frame or head proof of the other run counts as a branch, also in a poll. | | `branch_that_no_relay_announces_shares_the_generation` |
| A consumer resumes with `--after` | Its start is dated by that message, whose proof the relay adds to `SubscribeAck`. | 162 bytes and a signature check for each resumed feed. Each resume from that message repeats the gap. | `branch_after_the_resumed_message` |
| The old majority crashes, and its publisher survives | When it loses the stream, the publisher sends each relay the proof of its last confirmed batch, unless a majority still has it. It tries once, so a relay must be reachable then. | Up to 5 s in `Close` after a takeover. | `TestSupersededPublisherShowsAConfirmedBatchThatEveryRelayHasLost` |
| A replay of 16 later runs displaces the proof | A relay ignores the last 1,024 runs from which its log descends. | Up to 24 KiB for a stream. | `TestReplayOfForwardedRunsDisplacesNoBranch` |
| The key is replaced twice or more | A route has four earlier keys, which verify only branches. A relay that discards its log for them keeps its last frames. A subscription uses the keys that it has had. | Up to 136 bytes in a route, and four more signature checks for an invalid proof. | `TestBranchOfAKeyThatWasReplacedTwiceIsKept`, `TestRelayThatMissedTwoKeysShowsItsRun` |
| The stream closes, and the old majority knows no relay of the last route, or restarts | Under rules 3 the ledger keeps a closed stream's relays, and `GetStream` returns them. | Their IDs stay in the state. | `TestRelayWithoutAPeerOnTheLastRouteShowsItsRun` |
| A resumed consumer exits after a few messages, before its backlog or its polls end | The acknowledgement has the branches, and a gap precedes the batch that passes one. While a branch that follows the start of the resumed run is undated, deliveries wait for the first round of polls, or for 16 MiB and then a possible gap. | Each resumed feed carries its branches twice. That wait is 15 s for each frozen backup. | `resume_delivers_nothing_before_its_branch_is_dated`, `resume_reports_a_branch_before_the_run_above_it` |
| A third run continues the hidden one, which is then no branch | A resumed subscription reports that run's possible gap from 0. | | `resume_reports_a_lower_run_that_a_later_one_continues` |

On real processes the gap was missing before and present after each of these fixes: two key replacements, a closure with and without a restart of the old relays, and five consumers with `--after` and `--count 1`.

Two other fixes were rejected on paper. An uncertain run by a publisher that learns of the branch needs no polls, but any relay could then give every subscriber
a gap by replaying an old proof. Dating a resume by the start of its run repeats the gap at every resume for as long as that run lasts.

**Open cases that it does not cover.** The test is an expected failure in internal/stream/relay.

| Case | Why it remains | Test |
|---|---|---|
| 16 later runs are replayed to every relay, and none remembers them, as after a restart | A frame does not show whether its run is an ancestor, so a relay must remember every run or keep every proof. A statement that it has dropped one is unsigned, and would let one liar cause gaps. | `TestReplayOfUnknownRunsDisplacesNoBranch` |
| A third run continues the hidden one, and a resumed subscription follows it but loses its first batch | Only that batch names the hidden run, so the reported gap begins above it. [A gap from 0 for every resumed consumer](resume-skips-continued-run.md) was rejected. | None; found by reading. |
| The publisher key is replaced more than five times during the partition, or twice before rules 3 | Each further key costs a signature check for every invalid proof, and rules 2 keep only one. | None; the limit is `MaxEarlierKeyCount`. |

Relays and subscribers of the second release neither send nor read the proofs.

**Fix.** [The ledger orders the runs](../../registered-runs.md). The argument assumes that nobody records who publishes. Now the standby's frames say that the earlier run may still confirm, so the gap is reported during the partition. The stream simulation tests it, and its planted bug `ignored-overlap` restores the loss.
