# A client can have the embedded JetStream answer to an output subject

Status: open

Known issue (Ledger and access): With a replay or a source, a client of a gateway's embedded server can have an old message, or an answer of JetStream, sent to other clients as output.

**Found by.** A reading of nats-server, and then a tester of the gateway's fixes on real processes.

**Promise.** On the embedded server only the gateway can publish to `streamjury.out.>`.

**Symptom.** A client sends a pull request to its own consumer of the replay, with the reply subject `streamjury.out.quotes._.md.AAPL`. Live subscribers then receive an
old price, with its original headers. `$JS.API.INFO` with that reply subject gives them JSON without a `Streamjury-Sequence`, which the replay also stores; the output then restarts, and
repeats about a second. A push consumer of the replay with that delivery subject delivered nothing. One of a source was not run.

**Cause.** nats-server 2.15.3 checks no permission for a reply subject, and what it sends itself is exempt from permissions.

**Tried.** Clients are denied `$SYS.>`, and all of JetStream unless there is a replay or a source, which need requests and their answers. Separate accounts were only
reasoned: an imported answer goes to the same subject. A fix needs a check in nats-server, or a proxy that parses each client's traffic.

**Workaround.** Skip a message whose `Streamjury-Sequence` is missing, or not above the stream's last one. That does not stop a client that has stored such a header in a source,
so give a source its own gateway.

**Test.** `TestOutputHistory/Forgery` in test/gateway, an expected failure.
