# A power loss left a silent hole in the replay stream

Status: fixed

Found by a tester of the gateway. The replay lacked 260 to 300 of 400 messages, and had no gap.

**Cause.** The cursors were synced each second, and JetStream acknowledges a message before it syncs it.

**Fix.** `replay.json` records, for each stream, JetStream's sequence number of its last event. A session that finds the replay stream shorter rewinds
those streams to their last stored message, and saves that before it writes.

**Cost.** A second synced file and one request at each checkpoint. Core NATS clients get the lost messages again.

**Wrong guesses.** Comparing each stream's last stored message with its cursor mistakes expiry for loss. Syncing the embedded server would not cover
the user's own.

**Test.** `TestOutputHistory/PowerLoss`, `TestVersion1ReplayIndexRewindsLostStreams`.
