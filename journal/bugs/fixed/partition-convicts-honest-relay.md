# A partition from some publishers gets an honest relay ejected

Status: fixed

**Found by.** The [soundness test](../../audit-soundness.md), when it was restored.

**Symptom.** A relay is cut off from a fifth of its publishers for one epoch, and a false flag opened its case half an epoch
earlier. Jurors voted to eject it in 140 of 200 seats. With a case of the same age as the partition, and 1% of refusals, 63 of
200 did. With stalls for 1% of the time, the sentinel filed an ejecting record in 40 of 40 runs.

**Cause.** A proof of intermittent downtime omits two runs of failures, and any timely batch ends a run. The other streams
deliver throughout a partition, so it was hundreds of runs. Only the age of the case stood between that proof and an ejection.

**Fix.** The proof omits the partition that explains the most: from any start, each stream's failures until that stream's
next timely batch. A relay that fails whole streams for good looks the same for an epoch, so a juror may instead prove its
fault twice, more than an excused outage apart. To afford that, it gives such streams up to half of its samples. Under rules 3
a jury with a hint starts at once, and may last half an epoch longer.

**Failed attempts.** Within the earlier voting period, 52 of 60 jurors missed the second proof.

**Cost.** A relay that is silent on a tenth of its streams is ejected about two epochs after its jury starts, and was after
about one. The two such droppers of `mixed-60` now miss their deadline. In virtual time, with the audit's worst share of three epochs:

| scenario | droppers with their outcome, before | after |
|---|---|---|
| `mixed-60`, a tenth of full scale, 12 runs | 66 of 72, 0.77% | 64 of 72, 0.78% |
| `droppers`, 8 runs | 73 of 80, 0.67% | 73 of 80, 0.67% |
| `unavailable-relays`, 8 runs | 21 of 80, 0.74% | 19 of 80, 0.77% |

**Test.** `TestJurorEjectsNoRelayForPermittedFaults` and `TestSentinelEjectsNoRelayForPermittedFaults` in internal/audit, and for the
droppers `TestJurorEjectsForFaultsThatNoPartitionExplains`.
