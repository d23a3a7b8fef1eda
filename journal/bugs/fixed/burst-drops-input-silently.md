# A burst on one stream silently dropped the NATS input of the others

Status: fixed

Found by a tester of the gateway. During a burst of 96 MB, up to hundreds of another stream's 600 messages vanished without an error.

**Cause.** The gateway's own connection is a client of the embedded server, which [dropped its messages too](slow-client-loses-messages.md).

**Fix.** The server now slows the feed while that connection is behind. If it disconnects it, the reconnection gives a notice.

**Cost.** A feed that outruns the gateway is slowed.

**Test.** `TestOutputHistory/PausedClient` covers the option. The race of a feed against the gateway's reader has no test of its own.
