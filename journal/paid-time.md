# Paid time as one function of evidence

## Problem

Rules 2 and 3 infer pay from the order of rounds and reports, with a clock for each relay that cannot move back. Each kind of
late evidence therefore got its own list: time is paid, unpaid, undecided, excused, reclaimable, unobserved or nobody's absence,
in 1,554 lines. A late round paid an outage of two graces. One ledger node's unsigned report paid a relay that never ran, and
its bitmap spanned every relay ID ever given: 131 kB a report after 60 days of churn.

## The rule (rules 4)

Time is divided into *slots* of one keepalive interval `I`, counted from the Unix epoch. There are two kinds of evidence. Both are
only ever added, so their order and repetition do not matter.

1. **Sightings.** A relay sends a keepalive to every ledger node in each slot. Each member signs, for each slot, the set of relays
   that it heard. A relay is *seen* in a slot when two members say so (one, in a ledger of one). A sighting *covers* its slot and both neighbours.
2. **Attestations.** A stream's publisher states that a relay took its traffic in some slots. It sends that only for the ledger's outages.

```text
paid(relay, stream) = held(relay, stream) ∩ (covered(relay) ∪ attested(relay, stream))
```

A settlement follows the epoch's end at once, and pays `paid(evidence now) − paid(evidence at the last settlement)`, each
millisecond at the price at which the position was held. Late evidence thus raises held pay, and nothing is ever taken back.

- **Two members.** One liar can neither pay an absent relay nor, while two others run, unpay a present one. Any crashed minority of 3, 5 or 7 leaves two.
  With three members, one crash *and* one liar leave nobody paid.
- **Nodes listen without a quorum,** and submit each slot's report until it is applied. An election or a partition of the ledger therefore loses no evidence. Only a stop
  of all nodes but one does, and the publishers cover that. Relays no longer report their own stops.
- **Tolerance.** A silence under `3 I` is paid. A longer one is unpaid except for `I` to `2 I` at each end, so the unpaid time never exceeds the downtime.
- **One horizon.** Evidence counts from `horizon = min(now, start of the oldest listed outage) − grace − round` on, and the horizon never moves back. An *outage* is a seal that is
  over `I` late; it stays listed for 1.5 epochs of rounds, as before. A closed stream keeps the price of its unpaid time after the horizon, and refunds the rest.
- **Rounds decide only absence:** a relay with no current sighting for a grace of rounds is absent, which substitution and the court read, as before. A sighting whose slot ended over a grace ago pays, but ends no absence.
- **Presence index.** A relay has a bit position that is reused after it has left the live state. A report has one bit for each relay that is there.
- **Bounds.** A member's report counts from three epochs back to one round and one slot ahead. Each slot stores one bitmap of seen relays, and one for each member that is so far alone in naming some.
  The ledger rounds attestations outward to slots, and so does the publisher, whose streams then share their periods. That ends `repeated-service-reports-cost-fees`.

State: for each relay the sets `covered`, `settled` and off-duty time, and its attestations; for each position the time since it is held; for each stream the tenures that ended after the horizon.

**Activation** happens between two epochs. Each period that rules 3 left open (undecided, excused, reclaimable, unreported) becomes an ended tenure with its price, and
each present relay's last keepalive a sighting. Self-reported stops count no longer, so excused and reclaimable time is paid only on an attestation.

Claims, verdicts and held pay keep their rules, joined epochs included. They read the paid and unpaid time of an epoch, which late evidence corrects.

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

## The age of the state

A withdrawn relay and a refunded stream leave the live state at a settlement, once nothing can refer to them for money or a verdict. An event carries their last records, and the archive answers for them.
IDs are never reused, and only live relays and streams count toward limits and registration fees. A removed relay's node keys are forgotten: a join needs that key's signature and a new stake anyway.

## What it deletes

The relay's stop tracker and heartbeat file, the keepalive's failover, and the node's conversion of stops. The old rules move, unchanged, to `state/legacypay`.
