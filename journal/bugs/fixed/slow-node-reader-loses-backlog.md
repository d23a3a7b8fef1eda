# A slow reader in Node loses half of a burst

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** Of 24,000 messages of 16,000 bytes, a reader of 300 a second got 12,781 to 13,998, and gaps for the rest. The Go subscriber got all.

**Cause.** The socket read without backpressure, as a browser's must, and closed at 4 MiB of unread data. The relay saw a fast reader and then none, so it did
not slow the publisher, and evicted the backlog.

**Fix.** In Node the socket pauses above 256 KiB of unread data. All 24,000 then arrived.

**Cost.** Such a reader slows the publisher, as documented for Go: that burst took 68 s to publish, in place of 32 to 44 s.

**Test.** web/subscriber/test/socket.test.ts.
