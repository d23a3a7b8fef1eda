# A consumer that resumes after a revoked run gets no message and no gap

Status: fixed

**Found by** an independent test of the clients, on real processes.

**Promise.** A confirmed message reaches a subscriber, or lies in a reported gap. Messages of a replaced key are followed by a `GapError` with `IsRewind` (docs/subscriber.md, What to expect).

**Symptom.** Three of five relays and the issuer are cut off from the ledger, and miss a replacement of the publisher key. The new key's publisher starts. One with the replaced key then starts from
cached routes, and gets a line confirmed in a higher generation. A consumer reads it and exits. After the partition it resumes with `--after`, and gets none of 40 lines that the new key
confirms, and no gap. A possible gap comes only with the next run or the closure. If the replaced key's run is the lower one, every line arrives.

**Cause.** The relays discard the revoked run, so the stream continues below the resumed position, and `Classify` finds every frame stale. `Revokes` needs a frame of the replaced key in
`order.latest` (internal/subscribercore/subscription.go), and a resumed subscription has only a sequence number. By reading, the browser subscriber does the same.

**Fix.** Both subscribers report a possible gap through the end of a lower run, if it has a frame one deadline after the resume and no relay has shown the resumed run.
The deadline keeps the last frame of a publisher that was just superseded from counting. A publisher that stops before that frame leaves the gap to the next run or the closure, as before.

**Cost.** A resume at a relay that still follows a superseded and running publisher can report a possible gap. The messages themselves
[still do not arrive](resume-after-revoked-run-delivers-nothing.md).

**Test.** The scenario `resume_after_a_revoked_run`, in both subscribers. The finder's script on real processes now gets the gap.
