# A short partition of the issuers hides a brief stream from a wildcard

Status: open

Known issue (Lost messages): A running wildcard misses, unreported, a stream that opens and closes while its issuers have lost the ledger but not yet noticed, which lasts 10 s at most. After that it reports an error, but still gets no such stream's messages.

**Found by** reading the [fix for longer partitions](fixed/wildcard-misses-stream-in-partition.md).

**Cause.** An issuer calls its listings stale only after two missed heartbeats of the ledger. When it reconnects, it lists only the open streams.

**Possible fix.** Issuers could list, and grant, the streams that closed within the retention time without entering their views. That needs a new field in the listing, and was not tried.

**Test.** None exists: creating, publishing and closing take about as long as the 5 to 10 s, so a script would race with the issuer.
