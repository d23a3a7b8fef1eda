# Relays that return from maintenance make `--latest` start with an outdated message

Status: fixed

**Found by** an independent test of the clients, on real processes.

**Promise.** `--latest` starts with the latest retained message (docs/subscriber.md, Receive).

**Symptom.** `publish` sends `old` and exits. Three of five relays enter maintenance, another `publish` confirms `latest`, and they return. 10 s later, without any fault,
`subscribe --latest --count 1` prints `old` and exits with 0, for 8 and 14 of 120 subscribers. Two relays retain `latest`.

Two returned relays suffice for a subscription without `--latest`: 6 of 120 began with a line from before their start. With one relay none did.
Three relays that have left gave the outdated line too, when the issuer had lost the ledger and still listed them.

**Cause.** The fix of [cut-off-relay-gives-outdated-latest](cut-off-relay-gives-outdated-latest.md) assumes that every majority includes a relay that has acknowledged the latest
message, which holds only within one route. A returned relay shows the head that it had when it left, and follows its peers only after its first subscriber
has the `SubscribeAck`. `setRoute` (internal/relay/routes.go) does not mark that head, as a restart does with `head_restored`, so `requestMajorityProofs` counts it.

**Fix.** A relay sets `head_restored` while it has left the stream, and after its return until a publisher sends it a frame. So does one whose first frame came from a peer, which may be such a relay.
Subscribers already ask further relays in that case.

**Cost.** On an idle stream, a start at such a relay takes a dial of the others.

**Test.** `TestHeadIsMarkedFromADepartureUntilAPublisherSendsAFrame` and `TestHeadIsMarkedAtARelayThatHasHeardOnlyAPeer`. The finder's script on real processes now passes.
