# Any client of the embedded server could publish to the output

Status: fixed

Found by a tester of the gateway. A JetStream stream with `republish` delivered an unsigned price, with fitting headers, to NATS and MQTT clients.

**Cause.** What the server sends for a client is exempt from the client's permissions.

**Fix.** The clients of a subscribing gateway cannot create, change, restore or delete a JetStream stream, nor use the MQTT streams and subjects.
Without a replay or a source they have no JetStream at all. A gateway that also has a source creates it if it is missing.

**What remains.** nats-server checks no permission for a reply subject or a consumer's delivery subject. With a replay or a source, a client can
therefore [have an answer of the JetStream API, or a message of those two streams, sent to an output subject](jetstream-reply-forges-output.md).

**Cost.** A program that created JetStream streams on a subscribing gateway's embedded server needs a server of its own.

**Test.** `TestOutputHistory/Forgery`, `TestReplyCannotBecomeInputOrOutput`.
