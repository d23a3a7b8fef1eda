# New subscriptions exceed a relay's bandwidth limit

Status: open

**Found by** an independent test of the promises, on real processes.

**Promise.** A relay closes the subscriptions beyond `bandwidth_mbit` (docs/configuration.md; docs/protocol.md, Limits).

**Symptom.** 24 subscribers join a stream of five 16 kB messages a second. After 100 s a relay with `bandwidth_mbit = 2` sends them
15.1 Mbit/s, in two runs of two. With `subscribe --after` it sends 1.9 Mbit/s. No fault is needed.

**Cause.** `ShedTraffic` and `ReserveBandwidth` (internal/relay/admission/bandwidth.go) neither count nor close a subscription that shows a
limited ticket, [so that every sample is admitted](../relay-admission.md#overload). But every new subscription without `--after` shows
[limited tickets](../limited-tickets.md) too. By the code it does so until the stream has advanced by 1,536 batches, or until its first
renewal after 15 to 22 minutes with the default epoch. That is 5 minutes on this stream. An audience whose subscriptions are shorter is never limited.

**Fix.** None was tried. Closing limited tickets for bandwidth would close samples too, which an auditor counts against the relay.

**Test.** `test/reproductions/run clients/new-subscriptions-exceed-bandwidth`.
