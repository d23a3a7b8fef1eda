# Settlements record why pay changed

## Problem

`relay earnings` and the dashboard explain each epoch that paid less. The history held only amounts, so a node scaled the previous epoch's by the paid time,
called a fall of over a tenth a reduction, and guessed its cause. On a devnet that [named false causes and wrong amounts](bugs/fixed/earnings-name-false-causes.md).
The guess also read the stream's present status and a later epoch's charge, so a closed period's answer could change.

## Options

Only the last was built, and none was timed.

| Option | Objection |
|---|---|
| Better ratios | Back pay, a lower price and a lost position can give the same amounts. |
| Index the transactions and status changes | Assignments are in no event, and a new archive format makes every node rebuild. |
| Flags on each charge | A stream that closes in an epoch's first round has no charge, and a relay in maintenance is in none. |
| **A list of changes in the settlement, and the times in each payment** | It needs rules 5, and explains no earlier epoch. |

## Design

A settlement derives `stream_changes` from the tenures that have ended since the epoch began, from closures and from shortfalls. The only new state is the list of
relays that had a reservation at a closure. The indexer copies each change into the earnings of its relays. Histories of earlier rules have none, so archive 5 needs no rebuild.

An amount is the plain difference to the previous epoch. Dividing it between unpaid time and a closure would be an estimate again.

Clients compare the whole answers of two nodes. A node therefore keeps the old inference until rules 5 are active, when no older release can be a member.
It also keeps it afterwards for the earlier epochs, whose answers [must not change](bugs/fixed/activation-changes-past-answers.md).

## Cost

A steady epoch adds no byte, and one pass over the streams and the payments. A changed stream lists its relays once more, and an underfunded one does so in each epoch.
