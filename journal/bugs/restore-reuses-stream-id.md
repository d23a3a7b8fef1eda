# After a restore, a running wildcard publisher refuses a new stream until it restarts

Status: open

Known issue (Stalls and wrong reports): After a restore that loses a stream's creation, a running publisher refuses the next stream that gets its ID, until it restarts.

**Found by.** A tester of the clients, with real processes.

**Promise.** A wildcard takes over every stream with its prefix, now or later.

**Effect.** A gateway publishes `scores/*`. A restore loses the creation of `scores/1`, and the sponsor then creates `scores/2`. Each POST to it gets 404, and `/readyz` stays 200.
The log says to restart. `publish` refuses such lines too, and a durable source would retry its message without end (read).

**Cause.** The new stream gets the lost one's ID, and the publisher keeps each ID bound to its first stream (publisher/routes.go). That protects a caller that holds the ID, but the gateway and the command look up each message by name.

**Tried.** Nothing yet. `FindStream` could give the new stream an ID that is local to the publisher, or a restore could skip IDs.

**Test.** `clients/restore-reuses-stream-id` in test/reproductions, an expected failure.
