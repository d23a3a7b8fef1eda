# One message with a `Status` header blocked a durable source for ever

Status: fixed

Found by a tester of the gateway. The session restarted every second at the same message.

**Cause.** nats.go takes an empty message with that header for a status of the server, and skips it.

**Fix.** The gateway sends the pull requests itself, and takes each reply with an acknowledgement subject for a delivery. Two more valid messages are
no longer lost or retried for ever: one that finds the last values full is published without being retained, and one whose stream the ledger lists but
the publisher lacks for `--timeout` stops the gateway.

**Cost.** One pull at a time, of 2,048 messages ([measured](../../gateway-faults.md)).

**Wrong guesses.** Terminating the message would discard a valid removal of a last value. `NextMsg` has the same flaw for the status 503.

**Test.** `TestInputHistory/StatusHeader`, `TestInputHistory/FullRetainedTable`.
