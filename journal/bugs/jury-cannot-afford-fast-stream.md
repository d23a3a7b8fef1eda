# Without a running sentinel, a small network cannot eject a dropper of a fast or bursty stream

Status: open

**Found by.** The measurements of [jurors' unspent budgets](jurors-abstain-with-unspent-budget.md).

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
registered sentinel halves the bucket even while it is down. A later jury starts without the earlier evidence, from a bucket that is not yet full.

**Tried.** Seats now spend their whole budget, which moved the limit a little. Sampling past the epoch added nothing to that, because the test is then
charged a second allowance. A later jury that waits for as large a budget as the first starts too late: 285 of 300 for 283, and 5 for 1.

**Not tried.** A proof that seats or successive juries share, which needs a new bound for an honest relay; returning a crashed sentinel's
share to the panels; a warning that follows the fastest stream.

**Workaround.** Keep a sentinel running. It pays for one proof, not 21.

**Test.** `TestJuryEjectsADropperOfAFastStream` in internal/sim/trials, an expected failure in virtual time at 4,000 messages/s. Its controls
have 400 messages/s, or a sentinel.
