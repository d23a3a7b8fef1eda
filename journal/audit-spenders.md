# Who spends the pool, and why droppers with path faults stayed

`T` is the epoch. Figures are virtual time with tuning seeds 1 and 2, and shares are percent of the deliveries, of which the pool has 0.91. The model gained unauthenticated WebSockets, restarts of sentinels and more
reports during this work, so compare only within a row. Counts of outcomes vary by about 5 in 150 between nearly equal policies. [The guarantees](../docs/guarantees.md) have the final figures.

## Problem

On real machines 116 of 148 visible droppers had their outcome, and 6 of 15 in a tenth. On the corrected model the same policy reached 78 of 120 in that tenth, and 125 of 172 in `mixed-300`.

| spender in `full.toml`, a third of its size | before `ws://` was modelled | after the first changes, with `ws://` |
|---|---|---|
| Sentinel, on honest relays | 0.27 | 0.20 |
| Sentinel, on droppers | 0.22 | 0.22 |
| Juries on droppers | 0.12 | 0.14 |
| Reports; withholding receipts | 0.08; 0.04 | 0.08; 0.07 |
| Other panels, and votes on records | 0.03 | 0.04 |

A seat at 10% loss takes about 75 samples and 300 messages for its five misses, and 600 for lateness. Their floor is 170. The rest are the samples of an announced restart, those in flight, and the failures' controls.

## Changes

| change | measure | before | after |
|---|---|---|---|
| Subscribers report a skip on `ws://` as no outage, and only a sample that got nothing raises the score by 2.3 | Fresh samples of relays with 0.9% loss | 0.19 | 0.07 |
| No accusation of path faults while most failures are skips | Juries, with 18 confined skippers | 0.22 | 0.13 |
| After one total outage, samples only suffice to meet its return | Brief samples of honest relays | 0.076 | 0.037 |
| Reports buy fewer samples after 100 clean ones | Messages for an `on_off` that serves auditors | 14,700 | 9,300 |
| 120 samples an epoch while the relay has a jury | Messages after the accusation of a late relay | 8,900 | 2,700 |
| Skips count in full toward the estimated loss, with a larger reserve for follow-ups | `on_off` in time, of 24 | 20 | 23 |
| Reports of skips start a search by their share of the deliveries | `hot_streams` by skips in time, of 7; samples of honest relays | 3; 0.155 | 7; 0.170 |
| That needs a larger share on a small budget | `pilot`, p90 | 740 s | 498 s |
| A relay whose samples fail ignores the budget's level | `pilot`, p99 | 1,590 s | 887 s |
| First juries leave 45% of the pool, not a quarter; with slower proofs in a wave | `mixed-300`, of 172 | 140 | 153 |
| 60 samples an epoch of a total loss, not 40 | Seeds of 300 without a claim for a third of an epoch | 23 | 0 |
| A second sample of 30 controls | A jury overlooks a partition of 15% (computed) | Over 1.8e-4 | 3.7e-5 |

Three changes of the court were not measured by themselves. Each removed a history that the traces showed repeatedly:

- A follow-up jury that met a shared outage closed the case. It is now replaced once. A fifth of the droppers of `full.toml` are themselves in its partition or outage.
- The least jury on an absence took 500 s to acquit after the relay's return, and blocked the follow-up.
- A confirmation waited `T/4` for its last seats, twice, which delayed slow cases by up to 290 s. Colluders that vote early can now set its start to the draw, and so shorten the window by about `T/10`. The trials' cartel does not try that.

Together: 102 of 120 in the tenth, and 147 of 172 in `mixed-300`, one commit before the last.

With the published seed, on the same model:

| | the earlier policy | this one |
|---|---|---|
| `mixed-300`; `path-faults-300-at-12`, of 150 | 132; 81 | 149; 102 |
| `pilot`, of 150; its median | 145; 451 s | 148; 380 s |
| `no-sentinel`, of 180; its median | 168; 629 s | 168; 606 s |
| `unlisted-auto-maintenance`, seed 4211, of 36 | 28 | 30 |

The last three rows are worse than before the model had `ws://`. The auditors have 7,251 lines, against a target of 7,100; 182 of them are the relay's samples of itself.

## What is left

- **5% of the pool with only path faults.** Juries of the least size cost about 10,000 messages for a dropper, and 28,000 for lateness. Thirty among 600 relays need 380,000 of the 420,000 that three epochs earn, and reports and the sentinel take 150,000.
  With seed 1, no sizing, order or reserve that we tried passed 41%. Late relays are accused first, and get two thirds of what juries spend.
- **The pool still ends some follow-up juries,** after an outage's reports have used their reserve. P4 leaves no room for an overdraft: the worst run had 0.98%.
- **Old subscriptions and quiet streams have no slack.** Their juries take half an epoch each, so they need three, and end at about 2.8 `T`.
- **The headline.** With `ws://`, 15% of the skips prove nothing, so the median rose from 131 s to about 155 s under either policy.

## Wrong guesses

- **That smaller juries would serve more droppers.** 1,100 messages a seat gave 280 of 292, against 285. At 650, with a smaller reserve, the pool admitted more cases than it could complete: 17 of 90, against 21.
- **That the price of the search sets its cost.** Rates are exponential in the score, so clearing a relay costs the same number of samples at any price. Only fewer causes of suspicion saved messages.
- **That three failures in a row show an outage.** One lost batch of a bursty stream fails every sample that waits for it. The failures must span `T/60`.
- **That a longer memory of a wave is free.** It gave 155 of 172, but counted honest suspects, and added 20 s to the headline's median.
- Counting the misses of an announced restart if the relay had answered a Ping. A review by a model found an honest relay that answers late and then loses power. Removed.
- Admitting the cheapest first jury first. A dropper chooses its cost, and could wait for ever. Removed.
- A seat could lengthen the follow-up window by counting further misses, in place of a third jury. Computed: two more gain `T/10` for 40% more messages, which a higher rate also does. Not built.
