# After a restore, a running wildcard publisher refuses a new stream until it restarts

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Symptom.** A gateway publishes `scores/*`. A restore loses the creation of `scores/1`, and the sponsor then creates `scores/2`. Each POST to it got 404, and `/readyz` stayed 200.

**Cause.** The new stream got the lost one's ID, which the publisher keeps bound to its first stream, because a caller may still hold it.

**Fix.** Under rules 5 [a restore skips the IDs](../../restored-ids.md) that the lost history may have used. The publisher's check stays for backups of earlier rules.

**Cost.** A lost stream that is created again has a new ID, like any other recreated name.

**Test.** `clients/restore-reuses-stream-id` in test/reproductions, and `TestStreamThatIsCreatedAfterARestoreHasAHigherIDThanEveryLostOne` in internal/ledger/state.
