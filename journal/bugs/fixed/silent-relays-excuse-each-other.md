# Silent relays with over 15% of the stake excuse each other

Status: fixed

**Found by.** The virtual runs of [departed-subscriber-voids-silence-watch](departed-subscriber-voids-silence-watch.md).

**Symptom.** The four busiest of 80 relays forward nothing (`T` = 40 s). Every jury watched the silence to its end, and gave the verdict `unpaid`.

**Cause.** The sentinel's accusations covered over 15% of the stake, which made the silence a shared outage.

**Fix.** A shared outage excuses only what a network fault can cause. The accused acknowledges a watch at its start, answers a Ping on the same connection
at its end, and declares no stall between them. An honest relay without a source of frames declares one. Under rules 3 a seat whose watches all failed
therefore counts in a shared outage too. Its ballot has the hint of silence, which one on failed handshakes lacks. During a shared outage the first jury on a
silence watches in a network of any size.

| deliveries an epoch | not ejected within three epochs: before, after | audit messages, worst three epochs: before, after |
|---|---|---|
| 1.2 million | 31 of 400, 0 | 0.70%, 0.62% |
| 11 million | 12 of 96, 0 | 0.27%, 0.22% |

No honest relay was ejected.

**Rejected.** Leaving accusations of silence out of the shared stake. An ordinary sample also finds a relay silent if a partition starts during it.

**Cost.** A defect that silenced many relays without a declared stall would eject them, without a slash. Relays that refuse connections together
[still excuse each other](../colluders-fake-shared-outage.md).

**Tests.** `TestSilentRelaysDoNotExcuseEachOther` in internal/sim/trials, and `TestSharedOutageExcusesNoFailedWatch` in internal/ledger/court.
