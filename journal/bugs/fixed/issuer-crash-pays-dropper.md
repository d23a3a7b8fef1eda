# An issuer's crash loses its receipts, so a dropper is paid

Status: fixed

**Found by** the history checker, and reproduced by an independent test of verdicts and pay.

**How it showed.** A relay dropped half of its batches for an epoch. The issuer was killed 8 s later, and that epoch paid in
full. After any restart, the issuer also ignored receipts for the previous epoch.

**Cause.** Receipts were in memory until a clean stop, and the loads that weigh them were never saved. Claims for an issuer
that was down were sent once.

**Fix.** Each tick's loads, each receipt and each batch of forwarded claims is appended to a log of its epoch, and synced
before the acknowledgement. The claim file is rewritten when a stage ends. Forwarding repeats until the peer answers, with a
batch ID that makes a repeat harmless.

**Wrong guesses and rejected options.** Recognizing a repeat by its content dropped a claim of the version 1 fixture: two
subscriptions of one account can give identical claims. Pebble was rejected because it ends the process when its log cannot
be written, and tickets must not depend on the disk.

**Cost.** One sync for each receipt. For a sponsor with billed subscribers, about 20 bytes for each position at each of an
epoch's 20 ticks. A new file format, and optional members in the claim file and in `ForwardClaims`; an older issuer takes a
repeated request twice.

**Test.** `TestReceiptCountsOnceAfterACrashAtAnyTick` in internal/issuer.
