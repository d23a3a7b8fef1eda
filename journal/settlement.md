# Settlement, rounding and held pay

## Time accounting

Pay is per stream and relay, for time both assigned and present. Updating each of a relay's 50 streams whenever it goes
absent would make a partition of 1,000 relays touch 50,000 records. Each relay instead has one clock of paid time, and a
position stores that clock's value when the service period began. Absence then touches one record, and settlement is one
subtraction for each position.

Absence is noticed about three keepalive intervals late. Counting from that moment pays for time down; counting from
the last keepalive can charge for more than the downtime, which the promise to honest relays forbids. The clock
is therefore wound back to when the next keepalive was certainly missed. `TestOutageCostsAtMostThePayForItsDuration`
pins the result: at 600 s epochs the unpaid time is between the downtime less 22 s and the downtime.

## Rounding

40,000 streams that each pay 300 to between 5 and 30 relays, for one epoch:

| Rule | Paid of 12,000,000 |
|---|---|
| Round each share down | 11,888,041 (relays lose 0.93%) |
| Differences of rounded cumulative sums | 12,000,000 |

Rounding down alone would use up the 1% of pay that an honest relay may lose under attack. Cumulative rounding needs no
sort and keeps each share within one unit, but its errors are independent from stream to stream. A relay that earns 1,100
on 115 streams of 50 lost up to 1%, which the trials showed as the worst honest pay and we first blamed on accusations.

A settlement now rounds up the relays that rounding has cost the most so far, so a relay's errors cancel. Shares still
add up exactly, each within one unit. The worst honest relay's pay in virtual time, with nothing else changed:

| Rule | `scenarios/sparse.toml`, 20 runs | `random-no-sentinel`, seed 2, 10 runs |
|---|---|---|
| Cumulative sums | 99.02% | 99.22% |
| **Largest accumulated loss** | **99.58%** | **99.39%** |

The worst relay that remained was leaving. Each of its streams then has a short vacancy, and `earned` was rounded down on
all of them. Rounding it to the nearest unit raised the worst of 40 runs of `scenarios/sparse.toml`, whose streams pay 50,
from 98.65% to 99.84%.

## Stake at risk must exceed what dropping earns

In the reference workload a relay earns about 3,500 an epoch and may stake 1,000. A slash of 500 does not deter that.

| Option (reasoned, not built) | Why not |
|---|---|
| Cap a relay's assigned pay by its stake | The whole pool stakes less than one epoch's pay, so most positions would stay vacant |
| Add pay to the stake | Pay follows relay count, so a group with 15% of stake and 40% of relays would outgrow 15% |
| Delay all pay by four epochs | Safe, but a well-staked relay would wait 40 minutes for nothing |

Chosen at first, and since [replaced](ejection-money.md): hold only the part of the last four payments that the slash does not cover, and burn it on ejection. It reuses
the field that holds pay during a case. Only half of the slash counts as cover, because an accomplice can flag and win
back the other half. `TestDroppingLosesMoneyAtAnyRatioOfPayToStake` covers pay from 0.01 to 1,000 times the stake.

## Checking it

`TestStateAgainstModel` runs random histories against an exact rational model that sees only what a watcher sees, and
against a replica that is restored from snapshots. Six planted bugs: pay beyond the deposit, pay to an ejected relay, a
double payment, a wrong period start, presence lost on restore, and a route change not announced. The model caught five.
It missed pay to an ejected relay, because its histories rarely reached a verdict and then a settlement; with an action
that does both it catches that one too.

## Rules 2: carried rounding, and movements

Cancelling errors within one settlement was not enough: equal epochs repeat the same choice, and a relay that earned 4/3 an epoch
received 15 instead of 20 in 15 epochs. Rounding `earned` has the same fault: a stream that pays 1 for three positions, with one
filled, never paid. Both errors are now carried to the next settlement, and the relay receives 20.

Statements need every movement of money. Deriving them from transactions and settlements would repeat the fee, release and
verdict rules outside the state machine, so the state machine emits them, each with a source and a destination. A settlement has one movement for each
sponsor rather than for each stream, whose figures its charges already hold. A transfer takes 2.3 to 2.5 µs to apply instead of 1.4 to 1.5 µs, which
includes an encoding that only the benchmark's entry point adds. `TestRandomHistoriesRestoreAndReconcile` adds the movements up and compares
every holding with a snapshot.
