# The warning of too little traffic is wrong for some networks

Status: open

Known issue (Droppers): The warning of too little traffic misses some networks that cannot eject a dropper in time, and appears in some that have enough.

**Found by.** A review of the promises, and runs in virtual time with one dropper of 10%, a sentinel and `T` = 30 s or 45 s.

**Promise.** `status` warns of too little traffic for exactly the networks that cannot eject a dropper within three epochs.

**Symptom.** The rows with 600 relays are `small-network` with 40 streams. The counts leave out droppers whose loss stayed under 10%.

| network | deliveries an epoch | ejected in time | warned before | warns now |
|---|---|---|---|---|
| `small-network`, 40 relays | 120,000 | 59 of 59 | Yes | Yes, wrongly |
| 600 relays | 300,000 | 0 of 63 | No | Yes |
| 600 relays | 900,000 | 15 of 65 | No | Yes |
| 600 relays | 1.8 million | 52 of 61 | No | Yes |
| 600 relays | 3.6 million | 53 of 54 | No | At the threshold |
| `sparse`, 80 relays, with all its droppers | 900,000 | 0 of 9 | No | No, wrongly |

Each of them also lies below the size at which `status` warns of path faults and confined loss, but that warning does not cover random loss.

**Cause.** The threshold is an estimate from the network's total deliveries. The outcome also depends on the dropper's own traffic, on its bursts,
and on how many relays drop at once. The ledger knows only each stream's mean rate.

**Tried.** The threshold was one figure, measured on 40 relays. It now grows with the number of active relays, at that network's 6,000 deliveries
each. That corrects the rows with 600 relays, and not the first or the last. `sparse` has more traffic than `small-network`, in total and for each
relay, so no threshold of either is right for both.

**Tried later.** Publishers could report their bursts, so we tested whether those explain the last row. They do not. These are 32 virtual runs of `sparse` with one
dropper of 11%, and count those whose loss reached 10%:

| not ejected in time | bursty streams | steady streams |
|---|---|---|
| As shipped | 15 of 15 | 19 of 21 |
| The busiest relay drops | 2 of 28 | 2 of 29 |
| Without the cartel, which may also select another dropper | 0 of 30 | 0 of 32 |

The rows of a column have the same streams and traffic, so no function of the reported traffic is right for all. The outcome depends on which relays drop and collude.

**Test.** `TestTrafficWarningIsExact` in internal/sim/trials, an expected failure in each direction. `TestMoreRelaysNeedMoreTraffic` in
internal/ledger/figures covers the corrected part.
