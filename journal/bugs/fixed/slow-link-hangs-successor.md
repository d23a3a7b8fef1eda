# A restarted publisher never publishes if its last values take over 10 s to fetch

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** At 50 Mbit/s, a publisher of 20 streams received 623 MB in 100 s, and confirmed nothing.

**Cause.** It fetched from all relays at once, cancelled after 10 s, and kept no partial answer.

**Fix.** [Fetch from one relay at a time](../../inherited-values.md), and keep every verified batch. The same start takes 16 s and 97 MB, for 90 MB of history.

**Cost.** A relay that accepts the stream and ignores the fetch delays it by 1 s, where it was 250 ms.

**Test.** `TestInterruptedFetchesContinueOneAnother` in internal/stream/publishercore.
