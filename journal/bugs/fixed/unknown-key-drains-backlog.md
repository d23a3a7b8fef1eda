# A slow reader discards a new publisher key's backlog while the issuer is down

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a subscription continues when an issuer is down or a key is replaced (docs/subscriber.md, What to expect).

**Symptom.** A subscriber is 53 MB behind, and reaches the first batch of a new publisher key during a 16 s outage of the issuer. It gets about half of 6,000 confirmed
lines, and a gap. With a running issuer, or with one key, it gets all. The second release loses lines too.

**Cause.** By reading: until the next grant the new key's frames are invalid. They fill no queue, so `readEvents` (internal/relaylink) discards the whole backlog at
the speed of the link. The relay's cursor reaches the head, and it evicts those batches. The batch limits of a new subscription's first tickets hide the fault.

**Fix and cost.** Those of [reset-drops-backlog](reset-drops-backlog.md). A new publisher key counts as a subscriber that is behind, so this also covers a
fast reader whose issuer is slow or down. The subscriber receives the discarded batches twice.

**Test.** `TestBatchesThatAReaderDiscardsAfterAKeyChangeAreRetained` in internal/relay.
