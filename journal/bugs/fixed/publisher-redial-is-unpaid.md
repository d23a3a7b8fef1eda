# A restart during a ledger outage costs a relay about two seconds more than its downtime

Status: fixed

**Found by** an independent test of the issuers and pay.

**Promise.** A restart costs an honest relay its pay for that time (P8).

**Symptom.** While the ledger is down, five relays are down for 3.6 to 3.8 s each. They lose the pay for 4.9 to 5.9 s. A relay that keeps running loses nothing.
Commit a889453 does the same.

**Cause** (read). Unobserved time is paid from the publisher's report, and a service period starts only when the publisher has dialed again. Its backoff reaches
`maxRetryDelay` (publisher/link.go), 2 s before the jitter, whatever the epoch length.

**Fix.** The period after a reconnection starts one backoff earlier, less the time that the dial took, and never before the previous period's end.

**Failed attempt.** Counting from the last failed dial passed the script. By reading, it pays a paused relay for a handshake that waits up to 12 s.

**Cost.** A relay that returns at the end of the backoff is paid for about 2 s that it did not serve.

**Test.** `TestServiceAfterAReconnectionIncludesTheRedialDelay` in internal/publishercore.
