# A client can have a source's acknowledgement sent to an output subject

Status: open

Known issue (Ledger and access): On a gateway that subscribes and has a durable source on its embedded server, a client can have the source's acknowledgement sent to other clients as output.

**Found by** the author of the [filter for JetStream requests](fixed/jetstream-reply-forges-output.md), as its limit.

**Promise.** On the embedded server only the gateway can publish to `streamjury.out.>`.

**Symptom.** A client publishes input with an output subject as its reply subject. Subscribers get `{"stream":"FEED","seq":2}` without a `Streamjury-Sequence`. The client cannot choose that payload.

**Cause.** nats-server 2.15.3 checks no permission for a reply subject, and input goes to the source without passing the gateway.

**Tried.** Mapping the input subjects through the filter was designed and not built. Input that JetStream stores today would be dropped whenever the filter is behind, starting or stopping. A fix needs a check in nats-server.

**Workaround.** Skip a message without a `Streamjury-Sequence`, or give the source its own gateway.

**Test.** `TestOutputHistory/Forgery` in test/gateway, an expected failure.
