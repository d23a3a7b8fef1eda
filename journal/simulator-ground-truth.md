# What the simulator trusts, and how its machines cooperate

## Problem
A run must be judged without the system's opinion, on up to 1,000 machines that share no disk, may fail, and can
return only about 60 KB each. Logging 450 million deliveries is out of the question.

## Owed messages
| option | outcome |
|---|---|
| Gaps in the system's sequence numbers | Trusts the system, and cannot see a subscriber that gets nothing. |
| Publishers record counts, the merge joins them with subscriptions | Needs a record for each of 2 million subscriptions. |
| The schedule is a function of (seed, stream, second) | Chosen. A subscriber computes what it is owed, and only sums leave the machine. |

A partial result of the test scenario is 4.9 KB. Deriving the full-scale plan takes 63 ms and allocates 23 MB in each
process (`go test -bench FullPlan ./internal/sim/plan`, shared machine).

The schedule has one blind spot, which the first run with a lost machine showed: its publisher's messages were owed and
never sent, 85,013 of 268,341, and I could not tell that from real loss. Payloads now name the publisher's incarnation,
and `skipped_count` counts only holes between two messages of one incarnation.

## Coordination
The ledger under test is the only thing that all machines already reach. Barriers are balances of well-known accounts,
and traffic start is the time in `LaunchNetwork`. Faults are times in the plan. Two things cannot be derived: which
ledger node leads (each machine asks its own), and which relays are busiest, which depends on the beacon. Having every
machine list 40,000 routes would move gigabytes, so the coordinator ranks them and marks each dropper with a transfer.

## Wrong guesses
- I meant to publish only from shortly before traffic start. Publishers extrapolate their first rate report, and audit
  weights and budgets come from it, so they publish from the start of set-up.
- One watch of the routes seemed enough for the pay model. The reference run then showed a pay ratio of 0.985 for a relay
  that left at about the time of the partition, with the next lowest at 0.997. A watch on a cut-off node sees a
  reassignment seconds late, so the coordinator now watches a majority of the nodes and takes the first report.
- Peak resident memory showed 42 MiB for a relay, mostly pages of the executable that all processes share. The report now
  gives private memory: 11 MiB in the demo.
- A selective dropper's measured loss is biased low, because its victims leave it. Whether P3 covers a dropper therefore
  follows its planned fraction, except for the strategies whose loss depends on the run.

## What the first run found
The first demo delivered all 1,965,584 owed messages and verified, but ejected one dropper in three, after 99 s. The
sentinel had filed its records 3 to 18 s after the first drops. One confirmation jury reserved 4,200 of the court's
budget of about 4,300 messages, so four screenings of false flags blocked all evidence for three epochs. Once evidence
no longer waited for budget, the same scenario ejected the three after 3.9, 16.9 and 18.8 s.

## Missed messages in later runs
| run | missed | cause |
|---|---|---|
| `full-100` on 108 machines | 50 | The check was wrong. I had capped the drain at 25 s to save machine time, but with 600 s epochs a subscriber compares a silent relay with another only after 45 s. The drain now covers two heartbeat intervals. Comparing sooner would cost a handshake from every subscriber each time a bursty stream pauses. |
| `honest-partitions` on one 8-core machine | 562, 4 counted as skipped | Most likely retention, then one epoch: a 75 s partition left some streams with no relay on their publisher's side. The logs were not kept. Two runs with the longer retention missed nothing. `skipped_count` hid the cause, because it ignored holes after a message from the warm-up. |
| `reference` on one 8-core machine at 98% CPU | 2,644, none skipped | Most likely lateness: p99 latency was 15.5 s and the drain is 15 s. I left the limit alone, and corrected the estimate of cores, which had given no warning. |

## Findings of the reference scenario
It passed P3 only after several changes to the sentinel: runs before them ejected 2, 3 (one late), 0, 1 and 1 of its 3
droppers. Two further failures appeared once it did:

- The audit share reached 1.16% and 2.0% over three epochs. Retention had just grown to five minutes, and a new or
  restarted relay forwarded the publisher's whole resend to every open covert subscription: 150,854 messages for one audit
  of 65 samples. Ending the sample in the auditor alone would have left the sent messages uncounted, so the relay now
  closes such a subscription. The next run had 0.60%.
- A stream showed a shortfall with 31 of 12,500 unpaid. The check was wrong: an ejected relay's share stays in the deposit
  by design. It now allows those shares; see the review below.

## Review of the checks that changed after a failure
By a model that had written neither the checks nor the changes, from the code and without new runs.

| change | was the old check wrong? | is the new one as strict as the promise? |
|---|---|---|
| 48bbb7f: the drain covers two heartbeat intervals plus 6 s | Yes. It ended at 25 s, before the documented comparison at 45 s. | Yes. The same messages are owed, and one that never arrives still fails. It does not bound the repair's latency below 66 s at 600 s epochs. |
| 01e1753: an ejected relay's share may stay in a short deposit | Yes. The ledger's rules leave that share there. | No, so it is tightened. It allowed a whole epoch's share however short the term, even for a stream that the relay had left. It now allows the relay's time on that stream in that epoch, plus the observer's 3 s of slack. |
| a9c8a38: the sentinel's answer judges a forged receipt | Yes. A relay serves the subscription whatever the report, so acceptance proved nothing. | Yes for the sentinel: the receipt meets each condition that is checked before its signature. A failed call counts as a refusal, as for every forgery. The relay's own check is covered only by `TestOnlyAuthenticLossReportsReachTheCallback`. |
| a9c8a38: the drain time before a best-effort phase is not owed | Yes. It required repairs during a deliberate overload. | Yes: exactly the messages whose drain reaches into the overload are exempt. The cost is coverage: with the longer drain, the last 66 s before the overload go unjudged at 600 s epochs. |

## A second count of the audit traffic
P4 was judged from the daemons' own meter. The simulator now counts at hooks that the daemons cannot bypass: the dialer
of covert subscriptions (dials, writes of a ping's size, bytes), the relay's interceptor (deliveries to an audit source
port, probes) and the subscribers (loss reports).

| run | covert deliveries, metered and observed | verdict |
|---|---|---|
| `reference.toml` at 2486f28 | 33,720 and 33,758 | Subscriptions equal; pings and bytes within 1%, probes within 4%. |
| 60 s of `demo.toml`, with a meter patched to skip each subscription's first delivery | 830 and 1,617 | `P4: the daemons metered 830 of covert_delivery, but the simulator observed 1617` |

Counting deliveries during a partition at the interceptor would charge the audit for messages that never leave the
relay, so those buckets use the meter.

## Review of the checks and adversaries
By a model that had written neither, against the tables of adversaries.

| finding | action |
|---|---|
| A wrong suspension could not fail a run: a suspended relay holds no stream, so its pay matches its assigned time. | A suspension must follow a planned downtime by at most an epoch. |
| The cartel's seats and honest flaggers' losses were reported and never judged. | Both are checked. |
| "Unpaid for that time" was not checked for `fake_outage`, nor kept pay for any strategy but `join_and_leave`. | Every ejected dropper is checked. |
| With `busiest` or `least_busy` droppers the runner announced the launch after it had passed, and publishers skipped the first seconds: 79,681 missed messages that were never sent. | The runner reads its counters concurrently, and a publisher that learns late catches up. |
| `late` at 10% holds back the messages behind each delayed one, so it is far more visible than 10% of lateness. The trials delay single messages. | Left, and documented. |
| The cartel times only its stake, and is an honest witness. | Left, and documented. No relay has an input to a draw. |
| Every partition extends the ejection deadline, even one that cuts off no sponsor node. | Left: every site with a tenth of the network has one. |
| A forgery whose request fails for any reason counts as refused. | Left. The forged record and vote are otherwise valid, so only the signer check refuses them. |
