# With many streams, a slow majority fails confirmation instead of slowing the publisher

Status: fixed

**Found by.** A tester of the limits, with real processes.

**Symptom.** Three of five relays received at 20 Mbit/s each. Of 10,000 messages for 1,000 streams without a declared rate, 3,150 failed with "the buffer overflowed", and 315 streams then failed every later one.

**Cause.** Streams take turns on a connection, so one stream's turn came less often than every 5 s. Each measured only its own progress, took that for a stalled majority, and discarded. It also attached again, and resent what was still queued.

**Fix.** A relay counts as stalled only if [its connection carries no `Ack` of any stream](../../publisher-progress.md), or if it refuses the stream or has a gap.

**Cost.** A majority that acknowledges other streams and ignores this one makes `Publish` wait, where it continued through the other relays. No honest relay does that.

**Test.** `TestRareTurnsAtAMajorityAreAStallOnlyOnSilentLinks` in internal/stream/publishercore, and `limits/slow-majority-fails-many-streams` in test/reproductions.
