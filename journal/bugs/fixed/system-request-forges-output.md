# A client could have the embedded server answer to an output subject

Status: fixed

Found by a tester of the gateway's fixes. Under default settings, a request to `$SYS.REQ.USER.INFO` put the server's JSON on `streamjury.out.quotes._.md.AAPL`.

**Cause.** nats-server checks no permission for a reply subject, and the [earlier fix](client-forges-output.md) had denied only JetStream and MQTT.

**Fix.** The clients of a subscribing gateway cannot publish to `$SYS.>`. [JetStream's answers remain](jetstream-reply-forges-output.md).

**Cost.** Such a client cannot list the server's connections, or query its own permissions.

**Test.** `TestOutputHistory/Forgery`.
