# A restore that loses a takeover can stop both publishers

Status: fixed

**Effect.** If the ledger is restored to before a takeover that the old publisher has yet to learn of, both publishers can exit as superseded. Start one again.

**Found by** the stream simulation, in 2 of about 110,000 histories of the profile `any-liars` (seeds 355797 and 392882).

**Cause.** The old publisher submits its start above the restore, and stops at a relay's frame of the standby before the answer. The standby then reads that later run, and stops too.
Both exit with an error, and no confirmed message is lost without a report.

**Fix.** A relay's frame stops a publisher only [above every generation that it has proposed](../../start-order.md).

**Test.** `TestRestoreThatLosesATakeoverLeavesOnePublisher` in internal/stream/publishercore.
