# A consumer that resumes after a revoked run gets no message and no gap

Status: open

**Found by** an independent test of the clients, on real processes.

**Promise.** A confirmed message reaches a subscriber, or lies in a reported gap. Messages of a replaced key are followed by a `GapError` with `IsRewind` (docs/subscriber.md, What to expect).

**Symptom.** Three of five relays and the issuer are cut off from the ledger, and miss a replacement of the publisher key. The new key's publisher starts. One with the replaced key then starts from
cached routes, and gets a line confirmed in a higher generation. A consumer reads it and exits. After the partition it resumes with `--after`, and gets none of 40 lines that the new key
confirms, and no gap. A possible gap comes only with the next run or the closure. If the replaced key's run is the lower one, every line arrives.

**Cause.** The relays discard the revoked run, so the stream continues below the resumed position, and `Classify` finds every frame stale. `Revokes` needs a frame of the replaced key in
`order.latest` (internal/subscribercore/subscription.go), and a resumed subscription has only a sequence number. By reading, the browser subscriber does the same.

**Test.** test/reproductions/clients/resume-after-revoked-run-skips-messages.sh.
