# Evidence at the start and the end of a subscription

## Problem
Within a run, each frame names its predecessor. At a subscription's start, at a stream's first run and at its closure,
subscribers assumed that nothing was missing. Eleven independent reproductions lost whole runs of confirmed messages there,
with no gap. The missing rule: a subscriber passes such a point without a gap only on evidence that no majority confirmed a
message that it lacks. The evidence had to fit wire version 2.

## Choice
| point | evidence |
|---|---|
| Start in a run | A majority already follows that run. A claim and a minority run carry a signed mark that says otherwise. |
| Start before the first run | The run is certain: every relay is a witness, and has no run. |
| Change of run | As before, in [sequence-numbers](sequence-numbers.md). Relays now store their highest run, so a restart does not hide one. |
| End | The issuer shows or confirms the last route, and a majority of its relays, none of which has forgotten a message, proves the head after the closure. |

A relay is a witness of a stream without a run only if its run file, or its own uptime, shows that it has forgotten nothing,
and the route's version shows that most of the first relays are still there.

## Options
These were compared on paper.

| option | why not |
|---|---|
| A header flag for a minority run | Released receivers refuse unknown flags. They accept any run ID, and any key ID in a heartbeat. |
| A subscriber asks a majority at its start | Three dials for every subscription, and auditors would have to do the same. |
| A new generation when a claim's answers show later messages | Two gaps at every takeover from a busy publisher. |
| Every relay must prove the end, as at a restart | A gap at each closure while one relay is down. With a majority, a loss stays silent only if every relay that confirmed it lies or gives no proof. |
| A positive `witness` field in `Close` | Every closure would be a gap until the last operator has upgraded. Released relays now count if their proof matches. |
| A publisher reports a gap whenever a majority has restarted, with no disk at the relays | Safe with empty disks too, but a gap at every simultaneous restart under a running publisher. |

## Wrong guesses
The route version was first taken to rise by 2 for each replaced relay. A rebalancing move raises it by 1.

The first heartbeat after a claim could have the same microsecond as the claim, and relays discarded it as a duplicate.

A relay first withheld its proof of the end whenever a peer had left, as it does for a restart. The robustness test then reported a
gap for a stream whose dead relay was replaced between the publisher's end and the closure. A majority of the earlier relays is enough.

## Cost
No batch waits for anything new. A run's start and end each wait for one sync at the relays.
