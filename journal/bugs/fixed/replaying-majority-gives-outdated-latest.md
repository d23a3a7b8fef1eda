# While restarted relays receive the publisher's history, `--latest` starts with an outdated message

Status: fixed

**Found by** an independent test of the clients, on real processes.

**Promise.** `--latest` starts with the latest retained message (docs/subscriber.md, Receive).

**Symptom.** Three of five relays restart, one after another. The publishers of 20 streams resend 2 MB each over a shared link of 20 Mbit/s. Meanwhile `subscribe --latest --count 1` prints a line from
the middle of the history, for 5% to 10% of the subscribers, although two relays retain the latest. With two restarted relays none does.

**Cause.** The fix of [cut-off-relay-gives-outdated-latest](cut-off-relay-gives-outdated-latest.md) counts no empty or restored relay toward its majority. A restarted relay stops being either with the first resent
batch (`appendFrameLocked` in internal/relay/stream.go), long before it has what it had acknowledged, so `requestMajorityProofs` counts it.

**Fix.** A relay sets `head_restored` from its first frame until the publisher's heartbeat or `RunEnd`, which follows every resent batch. The fix of
[returned-majority-gives-outdated-latest](returned-majority-gives-outdated-latest.md) had let any frame of the publisher clear it.

**Cost.** A start at such a relay takes a dial of the others.

**Test.** `TestHeadIsMarkedUntilThePublisherHasResentItsBatches`. The finder's script on real processes now passes.
