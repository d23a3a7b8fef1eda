# A ballot on a sentinel's record omits the samples that justify its slash

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Promise.** `relay show` gives a case's measured loss, and `case explain` its evidence and votes. A slash needs a majority of seats that saw the loss themselves.

**Symptom.** After the steps of docs/watch-a-case.md, ballots say `observed_loss` but list no miss, and often no sample. One relay lost half of its stake in a case with
`juror_sample_count` 0. Such ballots appeared in 10 of 12 cases with epochs of 8 to 20 s, and in none of 3 with epochs of 120 or 240 s.

**Cause.** `verifySample` (internal/audit/engine.go) keeps a failed sample in `unverified` while the juror's target is older than `T/120`. `Juror.Step` adds the same sample
to `recordCheck` at once, and votes. `observed_loss` comes from that check, but the counts and the commitment come only from verified samples. With the default epoch it takes a
failed sample that ends over 5 s after the query.

**Fix.** A seat on a record counts a sample with a skip at once. It uses no allowance of an e-process and no downtime, which are what a newer target verifies. A skip that
the sample counts as no loss no longer supports `observed_loss`.

No vote was wrong. Signed frames show a skip whatever the target says, and the guilty vote rests on the record. The target gives only the sampled stream's share of the
relay's deliveries, which is as old as the seat.

**Cost.** None.

**Test.** `TestBallotOnARecordListsTheSamplesOfItsObservedLoss` in internal/audit.
