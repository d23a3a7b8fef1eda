# Who decides that downtime is too much

## Problem
Under rules 1 the ledger, the sentinel and the jurors each had an outage rule, and jurors repeated the other two. A
relay that delivered everything was ejected when it was cut off from the ledger or from the sponsor. One that refused
connections and sent keepalives lost no pay.

## Design
A juror states an interval and the downtime in it. The ledger asks whether one outage and one restart, anywhere in a
cycle of three epochs, can cover that much of every proved interval (`court.IsExcused`).

| alternative (reasoned, not built) | why not |
|---|---|
| Add up the downtime, and eject above 1.25 T and a restart | A relay that declares 10% of its batches as gaps reaches 0.3 T in three epochs, and is never ejected |
| Treat each interval as wholly down | Its first and last fault may be part of the 1% allowance, which lengthens an honest outage |
| A sliding window without the cycle | It sees the end of one permitted outage and the start of the next |
| Count absence toward the total | A long cut from the ledger and one real restart would eject |
| Record what 11 seats prove | One wrong majority (7e-5) and one real outage would eject, above the 1e-6 of P2 |
| The median of the seats that found downtime | Six colluders of eleven would choose the period |
| Take every relay with downtime off its streams | Nobody can then sample one that accepts connections and stalls |

A partition among relays is invisible to the ledger, and the budget cannot pay a jury for each of a fifth of the pool.
Counting flagged stake as down would let colluders stop every ejection with a few cheap flags. Fellow seat holders are
one sample of 21 for all jurors, which has at most one unreachable member in 13% of draws when 16% of stake is cut off.
So each juror draws 30 control relays of its own.

## Measured
`go test ./internal/ledger/state -v -run 'Downtime|ExcusedOutages'`, in virtual time. The jurors are scripted: they prove
a fault once it has cost 3% of an epoch's deliveries, and none colludes. These figures show the ledger's part alone.

| down, in epochs | ejected after: process stopped | refuses connections | stalls |
|---|---|---|---|
| for good | 1.63 | 1.61 | 1.61 |
| 1.55 of every 3 | 1.55 | 1.55 | 1.55 |
| 1 of every 2 | 2.62 | 2.54 | 2.50 |
| 0.38 of every 1 | 2.38 | 2.38 | 2.38 |
| 0.2 of every 0.5 | 1.70 | 1.70 | 1.70 |
| 1 of every 3, and a restart | never | never | never |
| that relay's pay over the pay for the time served | 1.034 | 1.031 | 1.017 |

A steady 10% of declared gaps ejects after 2.25 epochs and 9 cases, and 10% on the jurors' paths after 2.73 epochs and 8
cases. That is the cost of the design: the excused outage must be outlasted, and each interval adds its own length.
Real jurors were too slow for such a chain, so [one jury now proves intermittent downtime](intermittent-downtime.md).

## Wrong guesses
- I read control relays only from ballots that found the accused unreachable. In a flapping partition the outage had
  ended by the vote, and the test ejected an honest relay.
- A case that an absence interrupted did not pass on its need for a connection test. A relay that stopped periodically
  was then examined in only some of its outages, and survived three of the five patterns.
- An outage of half an epoch lost 30,325 of 60,000 once receipts claimed it too. The ledger and the subscribers measure its
  ends a few seconds apart, and a deductible on the earned pay shrinks as the outage grows. It now covers the unearned pay too.

## Limits
While over 15% of stake stays absent, nobody is ejected for downtime; those relays are unpaid and replaced. Downtime
before a jury is seated costs pay only through absence, a sentinel's claim or receipts.

## Stake that never returns

A shared outage first excused every relay, so 16% of stake that stayed absent ended all ejections for downtime. A time limit on the
excuse would eject the honest victims of a long partition. The excuse is now kept for each relay: after three epochs of absence a relay stays excused,
but no longer counts toward excusing others (`TestLongAbsentStakeExcusesOnlyItself`). The ledger's count was not the only cause. Jurors drew the
same dead relays as controls and reported a shared outage themselves, so the membership lists them. They keep their jury seats, because removing
honest stake would raise the colluders' share.
