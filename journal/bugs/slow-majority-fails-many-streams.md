# With many streams, a slow majority fails confirmation instead of slowing the publisher

Status: open

Known issue (Congestion): With many streams, a slow majority of relays fails confirmations instead of slowing the publisher.

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** medium: a third of the streams confirms nothing more until the publisher restarts.
- **Promise:** D20: at a full buffer `Publish` "waits for a slow majority if no rate is declared".
- **Trigger:** 3 of 5 relays receive at 20 Mbit/s each, without a pause. `publish --json` gets 160 MB for 1,000 streams without a declared rate.
- **Expected:** it waits, and confirms all 10,000 messages.
- **Got:** 3,150 fail with "the buffer overflowed while only a minority of relays acknowledged". After the limit is lifted, 315 streams still fail every message.
- **Cause:** streams take turns on a link, so one stream's turn comes less often than every 5 s. Each stream measures only its own progress (publishercore/confirmation.go:31), takes that for a stalled majority, and discards (admission.go:102).
- **Runs:** 2 of 2. With the publisher's uplink as the only bottleneck it holds.
- **Control:** the same bytes on 10 streams: all are confirmed.
- **Proposed, untested:** count a relay as stalled only if its link makes no progress.

**Tried.** Nothing yet.

**Test.** `limits/slow-majority-fails-many-streams` in test/reproductions, an expected failure.
