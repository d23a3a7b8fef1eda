# Many relays that skip at once outlast three epochs in a small network

Status: open

Known issue (Droppers): If 10 of 100 relays skip whole streams at once, about one outlasts three epochs. If 30 skip, nearly all do, and audit messages exceed 1%.

**Found by** the author of the [sequential search](../sequential-search.md), and measured by its tester. It is partly a regression of that search, and partly repaired.

**Symptom.** These are ejections within three epochs among 100 relays, for droppers of 12%, on seeds 1 to 3 in virtual time. The same seeds selected the rules.

| | 30 at random, of 90 | 10 on whole streams, of 30 | 30 on whole streams, of 90 |
|---|---|---|---|
| Release 77964582 | 33 | 30 | 8 |
| The sequential search | 1 | 20 | 0 |
| Every proof of skips is admitted in turn, at 1,500 messages for each that runs; at 4,000 | 28; 24 | 17; 15 | 2; 4 |
| **Kept:** no rapid test once fresh samples have confirmed, unless the budget pays for a rapid proof | 1 | 27 | 0 |
| Both, at 1,500 | 28 | 20 | 1 |
| Also, a rapid sample that gets no batch counts in the fresh test | 28 | 25 | 5 |
| The same, with admission only for steady skips | 25 | 24 | 5 |

Ten random droppers are all ejected in every row. With 30 droppers, audit messages reach 0.98% to 1.08% of the first three epochs in every row.

**Cause.** The budget pays for about ten proofs in three epochs. The search wasted it in two ways.

- Every confirmed relay got a share of the refill. A proof must exceed an allowance that grows with time, so none completed.
- Where whole subscriptions fail, the score of single batches hardly drifts, so the rapid test neither ended nor confirmed. It took 19,000 of the 28,000 messages of the first 900 s.

**Failed attempt.** The last row missed one of the ten droppers of `TestPartitionKeepsAuditTrafficUnderItsLimit`, and was removed. The cause was not traced; a proof that waits for its turn is the likely one.
Its code is in the commit "Complete some proofs in a wave of skippers, and file what remains".

**Wrong guess.** That both waves had the first cause.

**Not tried.** Ending the rapid test at its first sample without a batch. Admitting proofs in turn only once the balance cannot pay for one.

**Tests.** `TestOpenBugs/waves-of-skippers-stay` in internal/sim/trials, an expected failure. `TestSmallBudgetPaysNoRapidTestOfAConfirmedLoss` requires the kept rule.
