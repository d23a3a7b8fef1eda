# Soundness of the audit's evidence

A tail of 1e-7 cannot be observed, but the evidence bounds every tail. `internal/audit/soundness_test.go` therefore runs
the production sentinel and juror against honest relays, and compares how often the evidence reaches `ln 50` with 2%.
Lying subscribers report throughout, which maximizes the sampling rates. `T` is 600 s.

```
go test ./internal/audit -run 'FullLossAllowance|PermittedFaults'
```

The figures below come from longer runs of the same model. "Record" is a sentinel's record at 1e-7, and "vote" a juror's
evidence at its tail of 4e-3.

## Faults and fixes

The loss test kept its tail for independent loss, one burst and one stream at the reported rates. All but one fault were
in the tests of availability.

| honest relay | before | cause | fix | after |
|---|---|---|---|---|
| Outage of `T` after a late message or a short restart, 200 streams | records in up to 28 of 150 | Few samples repeat a failed stream, so the earlier failure's group never ended and the outage overran its allowance | An outage may start at any failure that follows a success | 0 of 150 |
| Refuses one quiet stream, 1% of deliveries | records in 200 of 200, votes in 18 of 400 | A refusal weighed the mean window's messages | It weighs its own stream's | 0 and 0 |
| 1% late or stalled, at 3 times the design's rates | records in 200 of 200 | No allowance for excess traffic | The loss test's estimate of it | 0 of 200 |
| Cut off from 1 of 5 publishers for `T`, and 1% late | records in 58 of 60, votes in 63 of 300 | Successes on a stream with one late message split the outage | Late messages add no stream to an outage | 0 and 0 |
| The same partition, and 0.5% of subscriptions refused | records in 24 of 40, votes in 37 of 200 | The same, with a refusal | No outage ends while half of its failures are on streams that keep failing as others are served | 0 and 0 |
| Outage of `T`, four epochs after a suspension | chronic votes in 100 of 100 | A suspension made every later outage chronic | Only before the next permitted outage | 0 of 50 |
| One 1% burst as the audit starts, at 1.5 and 2 times the reported rate | `ln 1000` in 21 of 200; records in 163 of 200 | A rise of up to half could wait `T/4` for its report | A rise by a tenth is reported on the next tick | not measured |

The first version of the fifth fix required only two failures without a success. Jurors then merged a restart with a
later outage, and voted chronic in up to 7 of 200 runs. With the final version, `trials --pattern '^mixed$' --runs 4`
ejects all 1,197 droppers in time.

## What remained

That audit was replaced, and the test was deleted with it. It was later restored for the present audit, with these
combinations of faults too. The second column is the first audit. The third is the present one when the test returned, with 40
sentinels, and 200 jurors for each of five hints or 200 chains of juries.

| honest relay | first audit | present audit |
|---|---|---|
| Restarts for 24 s during a partition from a fifth of its publishers | votes in 35 to 37 of 200 | Ejecting votes in up to 130 of 200; see [partition-convicts-honest-relay](bugs/fixed/partition-convicts-honest-relay.md) |
| Ten outages of 0.6 s in each epoch, 70 streams | records in 2 of 40 | No auditor reached `ln 50` |
| Two permitted outages three epochs apart, and a restart between them | records in 24 of 200 | No ejecting vote or record |
| 1% late at 10 times the reported rates | records in 14 of 200 | No auditor reached `ln 50` |
| One 1% burst as the audit starts, before a rise in traffic is reported | records in 163 of 200 | No auditor reached `ln 50` |

Two parts of the bound remain estimates.

- When a rise in rate shortens a sampler's windows, the older ones overlap the newer. A window ends after eight times its expected
  batches, and a report covers a twentieth of the rise, so by arithmetic a loss then counts at most 1.26 times, at an eightfold rise.
  The test has that case.
- No finite sample decides on which side of a threshold an outage's length or share of stake lies. The excuse is therefore a
  quarter longer than an honest outage, and jurors call an outage shared from 10% of their controls.
