# Soundness of the audit's evidence

A tail of 1e-7 cannot be observed, but the evidence bounds every tail. `internal/audit/soundness_test.go` therefore runs
the production sentinel and juror against honest relays, and compares how often the evidence reaches `ln 50` with 2%.
Lying subscribers report throughout, which maximizes the sampling rates. `T` is 600 s.

```
go test ./internal/audit -run 'FullLossAllowance|IsExcused|AfterASuspension'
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

## What remains

| honest relay | measured | cause |
|---|---|---|
| Restarts for 24 s during a partition from a fifth of its publishers | votes in 35 to 37 of 200 with 5 or 20 streams, 2 of 200 with 70; no record in 40 | Inferred: the restart splits the partition into three outages, and two are excused |
| Ten outages of 0.6 s in each epoch, 70 streams | records in 2 of 40 | Inferred: a lost connection weighs its whole window. The model checks only a window's two ends, so a real relay fails more samples |
| Two permitted outages three epochs apart, and a 60 s restart between them | records in 24 of 200, before the fixes for partitions | Three outages, of which two are excused |
| 1% late at 10 times the design's rates | records in 14 of 200, before the fixes for partitions | Inferred: a failed sample reports no deliveries, so the excess traffic is underestimated |
| One 1% burst as the audit starts, before a rise in traffic is reported | as in the table above | No sample has seen the rise yet. A rise of under 30 messages still waits up to `T/4` |

Excusing every failure in the heaviest window of one outage allowance would remove the first row. No relay could then be
convicted of lateness or recurring outages within `1.25 T`, against a median of 263 s for lateness now.
