# New subscriptions exceed a relay's bandwidth limit

Status: open

Known issue (Stalls and wrong reports): A relay does not apply `bandwidth_mbit` to a new subscription for its first 1,536 batches.

**Found by** an independent test of the promises, on real processes.

**Promise.** A relay closes the subscriptions beyond `bandwidth_mbit` (docs/configuration.md; docs/protocol.md, Limits).

**Symptom.** 24 subscribers join a stream of five 16 kB messages a second. After 100 s a relay with `bandwidth_mbit = 2` sends them
15.1 Mbit/s, in two runs of two. With `subscribe --after` it sends 1.9 Mbit/s. No fault is needed.

**Cause.** `ShedTraffic` and `ReserveBandwidth` (internal/stream/relay/admission/bandwidth.go) neither count nor close a subscription that shows a
limited ticket, [so that every sample is admitted](../relay-admission.md#overload). But every new subscription without `--after` shows
[limited tickets](../limited-tickets.md) too. By the code it does so until the stream has advanced by 1,536 batches, or until its first
renewal after 15 to 22 minutes with the default epoch. That is 5 minutes on this stream. An audience whose subscriptions are shorter is never limited.

**Rejected on paper.** Neither option was built.

- Closing the oldest limited tickets, as the limit of connections does. A relay must not be able to tell a sample from a new subscription, so this closes samples too,
  and an auditor counts that against the relay. A publisher that exceeds its declared rate could then get honest relays ejected.
- Counting limited tickets, and closing only the others. An audience of short subscriptions would then displace every long one, and still exceed the limit.

**Test.** `test/reproductions/run clients/new-subscriptions-exceed-bandwidth`.
