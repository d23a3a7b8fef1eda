# What `sponsor sla` measures

## Problem

A sponsor had no figure for what it buys. The ledger has samples only for each relay, without delays, and receipts come only from subscribers that claim a loss.

## Options

None was built but the last.

| Option | Why not |
|---|---|
| All of the sentinel's samples | It samples a suspect hundreds of times as often, so one dropper would give its streams 10% loss. |
| Each sample weighted by its exposure | The exposure holds only while a relay is sampled, so a suspect still weighs for all of its time, and another relay for almost none. |
| A real subscriber in the daemon | It would include failovers, but one subscription is 1% of a pilot's deliveries. |
| Sums on the ledger | A record for each stream and day, replicated for ever, that decides nothing. |
| The sweep's samples, summed in the sentinel's directory (chosen) | The sweep takes the relays in turn, whatever their scores, and costs nothing more. |

Availability does not use the audit's notion of a failure. That needs another relay to show a newer frame, so an outage of the publisher or of all relays would read as 100%.

In the audit's model, 500 samples measured 1.1% for a relay that skips 0.8%, within the binomial error, and complaints at least tripled the samples and left the measured ones within 20%.

Sums are for UTC days, each in one file that is replaced whole. Hours would take 24 times the space, for streams that mostly get under one sample an hour.

## Metrics

No label names a stream: 40,000 streams at ten daemons would be 400,000 series for each metric. The alerts count streams, and the log and `stream list --unhealthy` name them.
