# Closing a stream voids the receipts of its last epoch, so a dropper keeps that pay

Status: fixed

**Found by** an independent test of the promises.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors. A subscription sends its receipt after the epoch, or when it closes (docs/withholding.md).

**Symptom.** All 100 accounts are billed, and such a relay drops half of their batches. The sponsor closes the stream 2 s before the epoch's end. Nothing of the relay's 18,055
is withheld. If the stream stays open, 19,185 of 20,000 are. No fault is needed.

**Cause** (read). `SubmitReceipt` (internal/issuer/withholding.go) begins with `findTicketRoute`, which knows only open streams, and the subscriber takes `not_found` as final.
A closure in the first quarter of an epoch should void the previous epoch's unsent receipts too.

The final grant also lacked `min_receipt_millionths`, so a subscriber drew no last receipt.

**Fix.** The issuer checks a receipt against the closed stream's last route, and the final grant repeats the terms of the last one. A closure excuses an outage as a removal does, because
relays learn of it at different times. On real processes 17,516 of 18,222 were then withheld, and 19,041 of 20,000 with a closure 1 s after the epoch's end. Honest relays lost nothing.

**Wrong guess.** The script still failed after the fix. Its tool ended the process, with all 100 subscriptions, at the first one's end. The figures above are with a `Close` of each instead.

**Cost.** An outage is excused for the time from the closure to the receipt. An issuer that restarts after the closure has no leases, and takes no further receipts of that stream.

**Test.** `TestIssuerAcceptsTheLastReceiptOfAClosedStream` in test/datapath, and `TestClosureExcusesAnOutageAsARemovalDoes` in internal/withholding.
