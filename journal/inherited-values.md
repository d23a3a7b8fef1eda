# Last values come from the highest batch

## Problem

A successor took its run's *previous* for the last message that relays have. It is only what the successor signs. It is too high after an unconfirmed end, and too low after
a provisional run or during a takeover. Testers showed seven ways to lose or revert values, several without any fault. The stream simulation retained nothing, so it had found none.

## Design

The search (internal/stream/publishercore/inheritance.go and fetch.go) is in the core, so the simulation runs it. It keeps every verified batch, and asks one relay at a time for what is still missing.

| Question | Rule |
|---|---|
| Is this batch the highest? | It reaches the recorded end. Or a majority that was not empty, and now follows the new run, has none above it. Or no relay has, and it reaches *previous* or most have had an earlier run. |
| Which relay was not empty? | One that shows another run's proof, or states `has_earlier_run` in its first answer, unless [its refill is incomplete](bugs/fixed/partitioned-refill-restores-replaced-value.md). |
| Is an omission harmless? | Only at the end of a run, and only if such a majority lacks it. |
| When are all values repeated? | When *previous* does not lead to exactly their batches, and in each later generation. |
| When does the search give up? | Only when a message is waiting. An idle standby loses nothing by a partition. |

A stream without retained subjects fetches nothing unless a relay states a head above every proof.

## Options

| Option | Result |
|---|---|
| Inherit up to the relays' head, without a repeat | Measured in a study of the causes: 20 values behind a certain gap, and 1 after the next publisher. |
| Inherit from the recorded end | Reverts what subscribers have seen of a provisional run. |
| Sign a corrected *previous* | Relays already follow the first frame, and it decides subscribers' gaps. |
| Ask a further relay every 250 ms (the former design) | 623 MB in 100 s without a result, at 50 Mbit/s. |
| Time out only without progress | A relay that sends one small batch a second would keep the fetch for hours. Not built. |
| One relay at a time, for 1 s and doubling to 16 s (chosen) | 97 MB in 16 s, for 90 MB of history. |
| Pass an omission inside a run if no relay has it | Built, and removed: it could put back a replaced value after incomplete refills, and saved one history in 6,000. |

## What the simulation added

The first version passed four reproductions, and failed 21 of 300 histories of the new profile `last-values`.

| Failure | Change |
|---|---|
| A run's values pointed to batches that relays had discarded for another run | Repeat in each later generation |
| A run numbered above a provisional one, which the ledger then confirmed | Merge that run's values, by original sequence number |
| A relay that was reached late looked empty, because its peers had given it the new run | `has_earlier_run` |
| A restarted relay refilled from an outdated one, and became a witness | Read that field only in the first answer |
| One relay had a batch that *previous* bypasses | Repeat unless the chain names exactly the batches |
| An idle successor left values above its *previous* on two relays (3 in 20,000) | Repeat those without a message |
| A publisher that reached a new stream's relays while they were empty had no witness | Once all have answered, a later `has_earlier_run` counts |

## Limits

The checker excuses two cases: two provisional runs that share a generation, and a batch whose predecessor in its generation is on no relay. The profile also has no liars and no generations of eight
messages; a run that fills its generation without the ledger, unaware of a higher one, does not merge that one's values.
A liar in the majority that confirmed a value can hide it, together with two relays that never had it.
