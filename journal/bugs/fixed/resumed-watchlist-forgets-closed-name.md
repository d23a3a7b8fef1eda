# A cursor file forgets a closed name, so its next stream begins without a gap

Status: fixed

**Found by** a tester who checked a record of requests against the promises.

**Symptom.** `subscribe 's/*' --cursor-file` saw a stream close, and was stopped. The name got a second stream with a confirmed message, and then a third. The resumed command printed the third's message, reported no gap, and exited with 0.

**Cause.** A watchlist keeps the cursors of closed streams in memory only. Without one, the name's next stream starts at the oldest message, which implies no gap.

**Fix.** `SaveWatchlist` stores them in the file's new field `closed`, which the fourth release ignores.

**Cost.** The file, and each save, grows with the closed names, up to the watchlist's 16,384.

**What remains.** [Cursors that a program stores itself](../plain-cursors-forget-closed-name.md).

**Test.** `TestCursorFileKeepsAClosedName` in test/datapath.
