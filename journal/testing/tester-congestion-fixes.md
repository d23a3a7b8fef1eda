# Tester of the congestion fixes

It covers the relay's [output queue](../relay-output-queue.md), the equal shares of `history_mib` and the client's [recovery budget](../recovery-budget.md), up to 1142fa90.
The programs ran as separate processes behind links of a limited rate, and so did those of 77964582. The load average was 35 to 520 on 32 cores, so differences below a second mean nothing.

## Finds

| Bug | State |
|---|---|
| [The measured limit delays a relay that its link would serve in time](../bugs/fixed/output-limit-delays-timely-relay.md) | A regression; fixed by the tester, so nobody else has tested that fix |
| [One publisher's crash delays the failover of other streams](../bugs/empty-budget-delays-failover.md) | A regression; open |

## What held

No run below had a gap or a message out of order.

| Fault | Longest delay | At 77964582 |
|---|---|---|
| Three cuts of 0.5 s of every relay's link | 1.0 s | 1.0 s |
| A download on every relay's link, which delays only acknowledgements and the publisher | 4.6 s, before the fix | 3.3 s |
| Five cuts of 3 s of a client's link, for 12 single subscriptions and a watchlist of 120 | 3.4 s; 1,361 dials | 3.1 s for the single ones; 2,055 dials |
| A frozen relay after those cuts, five times | 0.6 s | 0.6 s for the single ones |
| A crashed publisher of 100 of those streams, and then a stalled relay, on an idle link | 0.6 s | 0.6 s for the single ones |

`limits/relay-links-stay-congested` passes with the fix.

## Verdicts on the tests

Each of 13 planted faults failed the test that is meant for it: nine in the relay, and four in the subscriber's core. The new tests of internal/stream/relay and subscriber passed eight times under load; a run with the race detector timed out without a result.

| Test | Verdict |
|---|---|
| `TestWaitingFeedAnswersPingWithItsCursor`, `TestPrimariesAndBackupsGetEveryBatchWithinTheOutputRate`, `TestPeersFeedWaitsForTheOutputToo`, `TestRepairsBeyondTheirCreditWaitForTheOutput`, `TestOutputOfAPauseDelaysNoFeedAfterIt`, `TestManyStreamsShareTheHistoryAndKeepTheirLastBatches`, `TestRelayLeavesALatePeerOnceItsPublisherLinkIsTimely` | Each can fail. None asserts a speed |
| `TestUplinkIsCongestedOnlyIfEveryPathIsDelayed` | It can fail. By reading, a stall of the process for 0.95 s within its first 50 ms would fail it too |
| The uplink's model, the budget's tests and the scenario of a queued join | Seeded or without randomness, on a simulated clock. Those with a planted fault can fail |
| `TestBackupsLeaveDescriptorsFree`, `redials_do_not_prolong_the_start` | Read only; no objection |
| `fillHistory` | It now requires all but 1 MiB of 64, in place of more than all. The former was the bug itself, and its caller still fails without the share for unread batches |
| The crowd's model and the vectors | The new options are off for the existing tests |
| `TestDialsWaitOnlyWhileTheProcessIsOverloaded`, `TestOnlyAConnectedPrimaryWithoutAProvenFaultIsOnlySlow` | Deleted with their code. `TestWatchlistRecoversFromACut` is named in their place, but has no overloaded process |

## Leads

- The deleted pacing of dials once gained 30% in `overload.toml`. Its deletion was judged by connections alone, so that goodput needs a run on a quiet machine.
- Beside two BBR uploads the fixed limit may still add seconds. The [runs](../relay-output-queue.md#the-lowest-limit) of both versions overlap.
- A busy stream's history may be shorter than the wait for an empty budget, which would turn the open bug's delay into a gap.
- The equal share of `history_mib` counts idle streams. With thousands of those and a full history, a busy stream's last values have far less than 256 KiB.
- Not run: a longer round trip or jitter, because the kernel has no `netem`; mixed versions; `history_mib`; and the JavaScript client, whose budget was only compared with Go's by reading.
