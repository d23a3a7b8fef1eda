# A pause of the publisher ends a watchlist with "too many open files"

Status: fixed

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../../testing/README.md).

- **Severity:** medium: an ordinary fault of another party ends the subscriber.
- **Promise:** D32, D38; subscriber.md: "Each stream has a connection of its own".
- **Trigger:** `subscribe 's/*' --cursor-file` follows 600 streams, and may open 1,024 files. The publisher is paused for 10 s.
- **Expected:** it continues, or refuses that many streams at its start.
- **Got:** its descriptors rise from about 610 to 1,024, and it exits with 1.
- **Cause:** each subscription opens up to two backups (subscribercore/relays.go:15), with no limit for the process. One failed save of the cursors is fatal (internal/cli/subscribe_output.go:55). No guide states the need.
- **Runs:** 3 of 3. A watchlist of 16,384 streams reached a limit of 20,000 in the same way, and continued without a cursor file.
- **Control:** no pause. With `DESCRIPTOR_LIMIT=8000` it peaks at 1,212 and gets every message.

**Fix.** A backup is dialed only while 32 descriptors remain free. The refusal counts as a wait in the client's own queue, so it cannot cause a gap. The [recovery budget](../../recovery-budget.md) only slows
the growth. The peak is now 993 of 1,024, and every message arrives.

**Cost.** At the limit, a failover waits until another backup is closed. Each dial of a backup opens and closes a pipe.

**Test.** `TestBackupsLeaveDescriptorsFree` in subscriber, and `limits/paused-publisher-exhausts-descriptors` in test/reproductions.
