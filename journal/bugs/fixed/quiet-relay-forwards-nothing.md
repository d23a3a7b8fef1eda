# A relay that forwards nothing on quiet streams stays and is paid

Status: fixed

Found on a new workload, and reproduced by an independent test of the court.

**How it showed.** Of 80 relays, four on quiet streams sent no frame, heartbeats included (`T` = 40 s). Three or four of them
were still active after three epochs, with 26% to 86% of their pay.

**Causes.** There were three.

1. A silent sample counted only if a message was published in its window. On these streams five failed samples cost a juror
   196 messages, and most windows proved nothing.
2. A jury on path faults took the whole bucket of a small network, and an ejection needed two juries in turn. Only one of
   the accused was heard at all.
3. A peer forwarded reports from 0.1% of its own deliveries. On quiet streams that never pays for one report, so the sentinel
   first heard of some droppers after 168 s. This hid droppers that skip batches too.

**Fix.**

1. A silence that outlasts a heartbeat, while a control has frames, stands for its whole window, as a refusal does.
2. A subscription to a silent relay costs nothing to keep open. A juror with a small budget holds three for longer than the
   excused outage and restart together. It then asks a control, and pings the relay, whose Pong follows whatever it has sent.
   That costs 20 messages a seat, and under rules 3 a small network reserves 24. If a watch gets any frame the juror abstains,
   and the next jury samples as before. The hint has no new field, because the second release refuses unknown ones; silence
   is `spares_backups` without `is_aged`.
3. The forwarding budget counts at least half of the average relay's deliveries.

| the same scenario in virtual time | silent droppers ejected in time | skipping droppers |
|---|---|---|
| With 1 and 2 | 49 of 66 | 49 of 54 |
| With 3 and the sentinel's sweep too | 132 of 135 | 105 of 105 |

The three late ones were first accused after 63 to 77 s, and ejected by 141 s. Of an ejection's 120 s, the excuses alone take 62.

**Rejected by arithmetic.** Sparser ordinary samples still cost about 60 messages a seat, and the bucket held three juries
of 68.

**Cost.** The admission needs rules 3. A relay that breaks its silence late in a watch delays its case by one jury.

**Tests.** `TestSentinelAllegesTheSilenceOfQuietStreams`, `TestSmallestSeatEjectsARelayThatForwardsNothing`,
`TestSilenceWatchFindsNoFaultOfAnHonestRelay` and `TestPeerOnQuietStreamsForwardsReports` in internal/audit, and
`TestSmallNetworkHearsSeveralSilentRelaysAtOnce` in internal/ledger/court.
