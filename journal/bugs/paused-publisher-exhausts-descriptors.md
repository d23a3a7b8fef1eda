# A pause of the publisher ends a watchlist with "too many open files"

Status: open

Known issue (Congestion): A pause of the publisher can end a large watchlist with "too many open files".

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** medium: an ordinary fault of another party ends the subscriber.
- **Promise:** D32, D38; subscriber.md: "Each stream has a connection of its own".
- **Trigger:** `subscribe 's/*' --cursor-file` follows 600 streams, and may open 1,024 files. The publisher is paused for 10 s.
- **Expected:** it continues, or refuses that many streams at its start.
- **Got:** its descriptors rise from about 610 to 1,024, and it exits with 1.
- **Cause:** each subscription opens up to two backups (subscribercore/relays.go:15), with no limit for the process. One failed save of the cursors is fatal (internal/cli/subscribe_output.go:55). No guide states the need.
- **Runs:** 3 of 3. A watchlist of 16,384 streams reached a limit of 20,000 in the same way, and continued without a cursor file.
- **Control:** no pause. With `DESCRIPTOR_LIMIT=8000` it peaks at 1,212 and gets every message.
- **Proposed, untested:** keep backups within the descriptor limit, and retry a failed save.

**Tried.** Nothing yet.

**Test.** `limits/paused-publisher-exhausts-descriptors` in test/reproductions, an expected failure.
