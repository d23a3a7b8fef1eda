# New subscriptions exceed a relay's bandwidth limit

Status: fixed

**Found by** an independent test of the promises, on real processes.

**Promise.** A relay closes the subscriptions beyond `bandwidth_mbit` (docs/configuration.md; docs/protocol.md, Limits).

**Symptom.** 24 subscribers join a stream of five 16 kB messages a second. After 100 s a relay with `bandwidth_mbit = 2` sends them
15.1 Mbit/s, in two runs of two. With `subscribe --after` it sends 1.9 Mbit/s. No fault is needed.

**Cause.** `ShedTraffic` and `ReserveBandwidth` (internal/stream/relay/admission/bandwidth.go) neither count nor close a subscription that shows a
limited ticket, [so that every sample is admitted](../../relay-admission.md#overload). But every new subscription without `--after` shows
[limited tickets](../../limited-tickets.md) too. By the code it does so until the stream has advanced by 1,536 batches, or until its first
renewal after 15 to 22 minutes with the default epoch. That is 5 minutes on this stream. An audience whose subscriptions are shorter is never limited.

**Rejected on paper.** Neither option was built.

- Closing the oldest limited tickets, as the limit of connections does. A relay must not be able to tell a sample from a new subscription, so this closes samples too,
  and an auditor counts that against the relay. A publisher that exceeds its declared rate could then get honest relays ejected.
- Counting limited tickets, and closing only the others. An audience of short subscriptions would then displace every long one, and still exceed the limit.

**Fix.** Only the first stage of a covered ticket is exempt, which holds six times a fresh sample's mean window. What those subscriptions receive lowers the limit of the others, by a
quarter at most: a review found that one ticket in a reconnect loop could otherwise displace every subscriber. Within a stream the relay closes the latest stage first, so a long sample is
closed only after every older subscriber, when the relay does have that loss. A new subscriber can therefore displace an old one, once.

**Tests.** `TestLimitedTicketsPastTheFirstStageTakeBandwidth` and `TestFirstStagesDisplaceAtMostAQuarterOfTheBandwidth` in internal/stream/relay.
