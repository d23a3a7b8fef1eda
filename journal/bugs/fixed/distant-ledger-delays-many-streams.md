# A distant ledger keeps a publisher's batches at their smallest size

Status: fixed

**Found by** a tester of [the sizing of requests](../../publisher-progress.md), on real processes. It is a regression of that sizing.

**Symptom.** A publisher of 3,000 streams had a round trip of 0.6 s to the ledger, as over a satellite. It took 58 s to confirm its first lines, and 45 s to close.

**Cause.** A submission takes two round trips, so even the smallest lasted over the target of 1 s. The pacer took that for a low rate, and stayed at 32 streams.

**Fix.** The target is twice the duration of the latest smallest batch, from 1 s to 2.5 s.

| Publisher | First lines confirmed | `Close` |
|---|---|---|
| 77964582 | 11.1, 12.1, 12.2 s | 6.4, 5.9, 6.4 s |
| With the fix, alternately | 21.2, 21.7, 20.5 s | 14.1, 17.6, 15.7 s |
| Without it, one run | 57.7 s | 45.1 s |

The host's load was 60 to 160, but without the delay a start took about 1 s.

**Cost.** Under about 2 Mbit/s a request now takes up to 2.5 s, which leaves less room for a fall in the rate.

**What remains.** Each pass doubles from 32 streams, so it takes five more exchanges than 77964582's. From a round trip of about 1.2 s the size still does not grow.

**Tests.** `TestBatchesGrowWhileTheirDurationIsLatency` in publisher, and the script of this name in test/reproductions/clients.
