# Bounding what an audit ticket costs

## Problem

An audit ticket was an ordinary ticket: two to three epochs of the live feed and of repairs, at every relay of the stream.
An honest sample uses about 7 messages of that. In `cartel-flood`, 25 colluding peers stayed subscribed, and audit messages
reached 11% and 26% of deliveries. Issuers capped the tickets for each target, and charged nobody.

## Options

All were weighed by argument and arithmetic. Only the last was built.

| option | result |
|---|---|
| Charge a ticket its whole lifetime | At 10 messages/s and 600 s epochs one ticket costs 20 jury seats' budgets. |
| Let it expire, or let the sponsor revoke it, after the longest sample | A sample may wait out several timeouts, so the cost still grows with the stream's rate, and repairs are unbounded meanwhile. A revocation at each of 30 relays costs more than the sample. |
| A periodic proof of the payload key | One free or leaked account answers for every ticket. A relay that may ask early recognizes auditors. |
| A limit in audit tickets alone | It marks them. |
| A limit in every subscription's first tickets | Chosen. |

## Design

A first grant holds tickets for 48, 192, 768 and 3,072 batches beside the unlimited one. A subscription shows its primary the
next when the stream has advanced by half of a limit. The relay counts what it sends for the key, over all connections, and
pauses the feed at the limit. Other relays send one batch, which is what the control of an outage needs, and none serves repairs.
[Four faults](bugs/fixed/limited-tickets-disable-juries.md) of this design later disabled real juries.

The sentinel gets the whole series. A peer or juror gets the part that covers twice the batches that it expects, and its sample
ends where a subscriber would show the next ticket. Until then the two show the same tickets at the same points.

The issuer charges a sixteenth of the last limit, which is the least that the auditor's own budget estimates for such a sample. Seats pay
from the panel's budget on the ledger, and peers from their share of their deliveries. One issuer keeps each relay's budgets, and the
others forward to it while it answers.

Wrong guesses:

- I first counted received batches, Pongs and invalid frames. A relay can produce any of them for nothing, and so learn early
  whether another ticket follows. Only the publisher's signed batch numbers count.
- Closing at the limit is simpler than pausing, but fails every subscriber that gets 24 batches within one round trip.
- A refused auditor used to reuse a ticket. It cannot know how much of the limit was in flight at the close, and would take the pause
  for silence. [No key serves twice](audit-keys.md) now.

The cost is four signatures and about 500 bytes in a first grant, four `Renew` frames, and on a fast stream a pause of up to one round trip
at each.

## A relay could provoke a new ticket

A subscriber fetches a grant after every fault, and used to show its ticket at once. After a refusal for expiry it showed its reserve
ticket. Auditors did neither, so one close or one false refusal identified the sentinel. Imitating that would cost audit messages, and
give peers unlimited tickets. The subscriber now keeps its ticket until it is due, or until its slot or the service key changes, and
believes a relay's claim of expiry only while the issuer fails.

## Measurement

`streamjury-sim run scenarios/adversaries/cartel-flood.toml`, one run each, on a shared machine with 32 cores:

| code | audit messages, worst three epochs | worst target's loss | delivery p99 | exit status |
|---|---|---|---|---|
| Before, short of CPU | 10.24% | 11.7% | 33 s | 1 |
| After, short of CPU, at the same time | 0.69% | 15.2% | 36 s | 1 |
| After, short of CPU | 0.73% | 19.4% | 37 s | 1 |
| After, a later commit, with priority for the CPU | 0.67% | 0.6% | 114 ms | 0 |

The load average was about 400 around the first three, which also missed messages. In the last the flood's own deliveries were 0.06%.
The scenario's colluders ask only as peers of a sponsor with a sentinel. Colluding seats were not measured.

## What cannot be bounded

- **A sample's worst case exceeds its mean.** A ticket must cover the first, and a budget pays the second. Nothing tells an honest
  relay that a holder is past its window, or a dropper would know it too. A colluder can so draw up to 16 times its budget from the target,
  and one batch a ticket from each other relay. A smaller factor would cut honest samples short in bursts.
- **A bound is visible.** If no ticket of a peer or juror covers more than N batches, a relay that serves the first N of each
  subscription passes them all. It could already do so by their addresses. The sentinel has no such N.
- **A relay cannot prefer billed subscriptions under overload.** Whatever lets it do so also lets a dropper serve only those and the
  auditors, and keep all of its pay. Issuers reserve capacity for billed accounts instead.
- **Free accounts.** Whoever can get one causes the same frames without an audit ticket. Those are deliveries, and capacity bounds them.
- **Requests.** Anybody can send a relay a request and get a refusal.

Where all tokens last under one and a half epochs, the longer expiry also marks peers and jurors. That is not fixed. It would take a
request to the issuer before each sample and each renewal, and the promises already assume that a relay knows them by their addresses.
