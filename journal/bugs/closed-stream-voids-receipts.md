# Closing a stream voids the receipts of its last epoch, so a dropper keeps that pay

Status: open

**Found by** an independent test of the promises.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors. A subscription sends its receipt after the epoch, or when it closes (docs/withholding.md).

**Symptom.** All 100 accounts are billed, and such a relay drops half of their batches. The sponsor closes the stream 2 s before the epoch's end. Nothing of the relay's 18,055
is withheld. If the stream stays open, 19,185 of 20,000 are. No fault is needed.

**Cause** (read). `SubmitReceipt` (internal/issuer/withholding.go) begins with `findTicketRoute`, which knows only open streams, and the subscriber takes `not_found` as final.
A closure in the first quarter of an epoch should void the previous epoch's unsent receipts too.

**Possible fix** (not tried). Take the route from `closedStreams`, and keep the stream's leases until its last epoch is closed to receipts. The end of the feeds must then not count
as an honest relay's outage.

**Test.** test/reproductions/core/closed-stream-voids-receipts.sh.
