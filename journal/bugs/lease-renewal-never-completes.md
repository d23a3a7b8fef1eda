# Lease renewals of many streams fill the publisher's link and never complete

Status: open

Known issue (Congestion): Lease renewals of thousands of streams can fill a publisher's slow link and never complete.

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** medium: after `max_offline` nothing is confirmed, although the ledger and all relays are reachable.
- **Promise:** D4, D6, D18.
- **Trigger:** a running publisher of 5,000 streams gets a downlink of 5 Mbit/s. Renewals need about 1.4 Mbit/s. `max_offline` is 2 minutes.
- **Expected:** it renews its leases and confirms.
- **Got:** the ledger sends 5.0 Mbit/s without a pause. After 130 s, 0 of 20 messages are confirmed within 40 s.
- **Cause:** 4 reads of 1,000 run logs, each from two members, share the link and a fixed timeout of 5 s (publisher/registrar.go:143). The first timeout cancels all of them, and they are repeated at the same size after 100 ms (registrar.go:81).
- **Runs:** 3 of 3, one at 2 Mbit/s.
- **Control:** at 20 Mbit/s the ledger sends 1.4 Mbit/s, and all 20 are confirmed.
- **Proposed, untested:** shrink the batch or lengthen the timeout after a failure.

**Tried.** Nothing yet.

**Test.** `limits/lease-renewal-never-completes` in test/reproductions, an expected failure.
