# Paid time as one function of evidence

## Problem

Rules 2 and 3 infer pay from the order of rounds and reports, with a clock for each relay that cannot move back. Each kind of
late evidence therefore got its own list: time is paid, unpaid, undecided, excused, reclaimable, unobserved or nobody's absence,
in 1,554 lines. A late round paid an outage of two graces. One ledger node's unsigned report paid a relay that never ran, and
its bitmap spanned every relay ID ever given: 131 kB a report after 60 days of churn.

## The rule (rules 4)

[docs/ledger-rules.md](../docs/ledger-rules.md#paid-time) states it. Time is divided into slots. Two members' signed reports of a slot cover it and its neighbours, publishers report
slots in outages, and a settlement pays `paid(evidence now) − paid(evidence at the last settlement)`.

State: for each relay the sets `covered` and `settled` and its times of service; for each position the time since it is held; for each stream the tenures and reports after the horizon; for
each open slot one bitmap, and one for each member that is so far alone in naming some relays. A bit's position is reused after a withdrawal.
Only a report that adds something is recorded, so a slot usually has two records, where five nodes wrote five.

**Activation** happens between two epochs. Each period that rules 3 left open (undecided, excused, reclaimable, unreported) becomes an ended tenure with its price, and
each present relay's last keepalive a sighting. Self-reported stops count no longer, so excused and reclaimable time is paid only on a publisher's report.

Claims, verdicts and held pay keep their rules, joined epochs included. They read the paid and unpaid time of an epoch, which late evidence corrects.

**Cost.** A stop is paid for up to four slots, 2.55 on average (computed). Rules 3 paid up to three and a round, 2.45 on average, and two graces around a late round.
A relay sends keepalives to five nodes instead of three.

## What an independent review changed

| Find | Change |
|---|---|
| Evidence is also lost while seals are on time: relays reconnect slowly, or only one node's API works | A shared outage is listed for publishers too. It shows a grace after its start, which is why the horizon is a grace and two rounds back. The review's "half of the stake is unseen" needed a second detector |
| Slots counted from the Unix epoch leave a sliver of every epoch unpaid in some networks | Slots divide the epoch, so a report has a whole slot to arrive before the settlement needs it |
| A claim for an epoch without pay was dropped, and its late pay escaped it | A relay with open time gets an empty record of that sponsor's pay |
| A liar could write one record for each bit, and a member and its replacement were two | 16 reports for each member and slot, and only present members count |
| Order matters when a deposit runs out | Stated as a limit. A reserve for open streams would underpay every relay to protect a late one |
| A later reading: adding a member to a ledger of one demanded two reports at once, and unpaid every relay until the new node had caught up | The reporters are the holders of the beacon's key |
| A second horizon for members | Deleted; only the node's queue is bounded |

## Wrong guesses

- "A round is an outage when it is a grace late, as before." A stop of all nodes for two to four slots then showed as the relays' unpaid time. The limit is one slot, below which sightings cover any stop.
- "An outage starts at the last seal." The history checker found 2 ms unpaid: all nodes were killed after that seal, and before their reports of the previous slot. It starts with the seal's slot.
- "Undecided time can go: list it as unpaid, and correct it later." The money was right, but the checker found a running relay with a second of unpaid time, whose report had missed the settlement. The label stays; it decides nothing.
- "Every piece of evidence dates a return within two slots." The new check of that failed on publishers' reports, which start a redial's delay before the return, as they always did: 4 s after a pause. The check allows them 5 s.
- "Relays of every release reach two nodes." Those of the first two reach one, and are absent from the activation until their upgrade. No rule can help without trusting one node.
- "Nodes listen without a quorum once the handler allows it." The check of the caller's history mark refused keepalives earlier. They are now exempt.
- "A node can submit its queue at any time." One that lags signs under an old lineage, which the others take for a forgery. It waits for contact with a majority.
- A ledger that restarts before it records any report now makes all relays absent, where rules 3 restarted their grace for ever. That is a shared outage, so it is excused and publishers report it.

## Runs on real processes

| Run | Result |
|---|---|
| `make demo` | No violation; the lowest honest pay ratio is 0.9999 |
| `ledger-outage`, at a load average of 50 to 200 on 32 cores | No violation; the lowest ratio is 0.9725, where it was 0.974. One of its two publishers restarts in the outage |
| The same at a load average of up to 386 | Violations, with a ratio of about 0.95: the restarted publisher's reports lack 8 or 9 s for a stop of 2 s. The other publisher's were complete |
| Robustness, `second_upgrade`, seed 1003, 20 faults | No violation |
| Robustness, `plain`, seed 11, 50 faults with outages and restores | One finding, the publisher's redial above; not repeated after the check was changed |
| Robustness, `growth`, seed 21, 30 faults with clock steps, clones and restores, at a load average of 90 to 190 | No finding on paid time. Two others: a deduction of 9 that [the check wrongly refused](bugs/fixed/checker-ends-old-disk-outage-early.md); and two publishers that exited with 1 for messages that a restore had left unconfirmed, [as documented](../docs/publisher.md#without-the-ledger) |

The episodes `salvage` and `corruption`, the scenario `upgrade` and the planted bugs of `make robustness-mutations` were not run against this rule.

## Options

| Option | Why not |
|---|---|
| Settle one epoch later | Every payment and refund would wait, for the rare case |
| Pay a running relay provisionally, and take it back | Needs a debt when the held pay is gone; a sighting's cover of the next slot does the same without one |
| A majority of members | With five, two crashes and one slow node would unpay everybody |
| Relays sign their keepalives, and one member forwards them | 64 bytes for each relay and slot, and a relay could sign ahead |
| Periods in milliseconds for each member and relay | Five lists for each relay, where slots need one bit operation for 8 relays |
| Lists of IDs instead of a reused index | 6 to 12 kB a report, against 750 bytes |

## The court's fees

When the court owes seat fees that its treasury cannot pay, the next settlement levies the deficit on the payments, in proportion, and at most 1% of them. A network without cases pays nothing.
A standing levy up to a target needs a constant and changes every payment. Charging the absentee breaks the promise that an outage costs only its own pay.

## What it deletes

The relay's stop tracker and heartbeat file, and the node's conversion of stops. The old rules are frozen in `state/pay/legacy`, behind the interface in `state/pay`, with their traces unchanged.

The publisher keeps one set of slots for each relay and stream, in place of five lists of periods (routed, former, ended, stored and reported) with their own expiry and bounds. That removed 135 lines.
It now forgets service 144 epochs before the earliest listed outage, where it kept a relay's last 16 periods for ever, and a position that has ended after 6 epochs. Only a restore from an older backup can tell.
With 144 epochs for both, as first written, churn of 10% an epoch would have kept 15 times the live positions (computed); now it is 1.6 times.
