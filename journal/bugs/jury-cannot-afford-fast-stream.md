# Without a running sentinel, a small network cannot eject a dropper of a fast or bursty stream

Status: open

Known issue (Droppers): Without a running sentinel, a small network cannot eject a dropper of a fast or bursty stream.

**Found by.** The measurements of [jurors' unspent budgets](fixed/jurors-abstain-with-unspent-budget.md).

**Symptom.** Peers flag the dropper and a screening passes within seconds. Then too many seats abstain in one jury after another, and the case
can expire. `status` does not warn of too little traffic. Each row has 12 relays, one stream and `T` = 20 s.

| messages/s | loss | deliveries an epoch | run in | not ejected within three epochs |
|---|---|---|---|---|
| 400 | 30% | 3.8 million | Virtual time | 0 of 20 |
| 1,000 | 12% | 3.6 million | Virtual time | 0 of 20 |
| 2,000 | 12% | 3.8 million | Virtual time | 20 of 20 |
| 4,000 | 30% | 3.8 million | Virtual time | 20 of 20 |
| 4,000 | 30% | 38 million | Virtual time | 0 of 20 |
| 1,000, written every 40 ms | 30% | 3.6 million | Virtual time | 1 of 300 |
| 1,000, written every 40 ms | 20% | 3.6 million | Virtual time | 283 of 300 |
| 250, written every 10 ms; the sentinel has crashed | 12% | 3.7 million | Real processes | 0 of 16 |
| 250, written every 40 ms; the sentinel has crashed | 12% | 3.7 million | Real processes | 4 of 4 |

**Cause.** Each of 21 seats pays for a whole proof. Evidence grows with the number of samples and of their batches, but the 1% budget
counts messages. The whole bucket of these small networks gives a seat about 1,650 messages: 16 samples at 1,000 messages/s, and 3 at 4,000. A
later jury starts without the earlier evidence, from a bucket that is not yet full.

**Tried.** Seats now spend their whole budget, which moved the limit a little. Sampling past the epoch added nothing to that, because the test is then
charged a second allowance. A later jury that waits for as large a budget as the first starts too late: 285 of 300 for 283, and 5 for 1.

**Partial fix.** The first table precedes it. A jury seat that affords under 55 samples no longer buys speed (internal/audit/juror_small_budget.go):

- It tests one penalty instead of a mixture of four, of which three need more samples than it has.
- It spends its budget evenly over the epoch, not mostly in the first half, so each failure weighs up to twice as much.
- It fits its window to the batches that it sees: shorter on a steady fast stream, and longer on a bursty one. One short window for both made bursts worse.

Every sample was also charged for half of its handshake, although a round trip is at most a third of one. These are runs of 20 in virtual time that did not
eject within three epochs. Half of the deliveries stands for a crashed sentinel's half of the bucket.

| messages/s | loss | deliveries an epoch | 70 ms round trips: before, after | 2 ms: before, after |
|---|---|---|---|---|
| 100 | 10% | 0.74 million | 20, 0 | 0, 0 |
| 1,400 | 12% | 3.8 million | 12, 0 | 0, 0 |
| 2,000 | 12% | 3.8 million | 20, 2 | 0, 0 |
| 4,000 | 30% | 3.8 million | 20, 0 | 0, 0 |
| 4,000 | 12% | 3.8 million | 20, 20 | 19, 0 |
| 1,000, written every 40 ms | 30% | 3.6 million | 20, 0 | 0, 0 |
| 1,000, written every 40 ms | 20% | 3.6 million | 20, 18 | 18, 5 |
| 1,000, written every 100 ms | 30% | 3.6 million | 20, 20 | 20, 19 |
| 250, written every 40 ms | 12% | 3.7 million | 20, 0 | 0, 0 |
| 250, written every 40 ms | 12% | 1.85 million | 20, 17 | 17, 4 |

Audit messages stayed under 0.69%. On real processes the last row of the first table failed in one of three runs.

**Rejected by arithmetic.** A proof that seats share must allow for colluders who claim any evidence. At the same error, 17 seats with an e-value of 8 could replace 14
with 250. That saves a quarter of each seat's samples, and needs nearly every honest seat. Returning a crashed sentinel's share at once lets a window of three
epochs spend 1.2%, if the sentinel has just emptied its bucket. Returning it after three silent epochs moves that excess to the sentinel's return:
the panels could spend 0.56%, the sentinel 0.42% and the peers about 0.15%. It would also help only the rows with a crashed sentinel, and was not built.

**Tried later, and not kept.** The messages in flight at a sample's close are most of its cost. A small seat ended each window before a subscriber
would renew its first ticket, so that the relay stopped after 48 batches. The virtual relays were given that limit too. With 12% loss, 70 ms round trips and
3.8 million deliveries an epoch:

| messages/s | not ejected, of 40: before, after | audit messages, worst three epochs: before, after |
|---|---|---|
| 2,000 | 1, 0 | 0.67%, 0.40% |
| 2,500 | 26, 3 | 0.68%, 0.68% |
| 3,000 | 40, 21 | 0.72%, 0.75% |
| 4,000 | 40, 40 | 0.71%, 0.70% |

At 4,000 messages/s a seat still affords only about seven samples. The change also failed `TestSeatThatSawNoLossKeepsThePolicyRate` and one seed of
`TestDemoWithoutASentinelEjectsItsDroppers`.

**With [the pool](../audit-pool.md).** A crashed sentinel no longer halves the juries' budget, so the rows with half of the deliveries no longer arise from that. The others remain: at 4,000 messages/s a sample
costs the 280 messages of its round trip, and the whole 1% of three epochs buys each of 21 seats about 18 samples.

At 30% of 4,000 messages/s, 17 of 96 seeds now miss the dropper, where the second table has none of 20. The cause of that regression, at 0b931771, was not traced.

**Workaround.** Keep a sentinel running. It pays for one proof, not 21.

**Tests.** `TestJuryEjectsADropperOfAFastStream` in internal/sim/trials has expected failures for 12% and 30% of 4,000 messages/s, and requires one of the
corrected rows. internal/audit/juror_small_budget_test.go tests the error bound of such seats.
