# A publisher that corrects a cached stream name stops its standby

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** A stream belongs to the publisher that started last (docs/publisher.md, Restarts and standbys).

**Symptom.** A stream is closed and created again under its name. A publisher starts from routes that it cached before that, and cannot reach the
ledger. A standby starts 10 s later, and publishes. When the partition ends, the first publisher takes over, and the standby exits with 1 as
superseded. Without the cache the standby stays.

**Cause.** `Open` clears `openedAt` once it has applied the cached routes. `newStreamLocked` (publisher/routes.go) therefore dates the successor that
`selectSuccessorsLocked` chooses by the end of the partition. By reading, the same holds without `StreamNames` for any stream that the cache lacks.

**Fix.** Every stream that a publisher learns of up to the ledger's first answer is dated by `Open`.

**Cost.** None.

**Test.** `TestCorrectedNameIsDatedByOpen` in publisher.
