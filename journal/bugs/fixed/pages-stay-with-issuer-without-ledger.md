# Pages stay with an issuer that is cut off from the ledger, so their receipts expire

Status: fixed

**Found by** an independent test of the operator's tools and issuers, on real processes and Chromium.

**Symptom.** A page lists and reaches both issuers. The stream's home issuer is cut off from the ledger for three and a half epochs, and a relay refuses every page.
Receipts withheld none of its pay of 20,000 for the first whole epoch of that time, in two runs, and in one of them none for any epoch. Without the partition they
withheld 19,799. docs/withholding.md says that such an issuer sends billed subscribers to one that has the ledger.

**Cause** (read). The fix of [issuer-without-ledger-keeps-receipts](issuer-without-ledger-keeps-receipts.md) makes the two issuers redirect to each other. A page
asks every URL, and then asks the first again with `refuses_redirect` (`requestFromAny`, web/subscriber/src/driver/issuer.ts). The first is the issuer of its last grant.
That one takes `refuses_redirect` as proof that no substitute is reachable (`hasRefusedRedirect`), and keeps the receipts.

A Go subscriber that joins during the partition has the fault until its first renewal if its URL begins with another issuer than the home issuer, as one printed before the
second issuer was added does. It follows that issuer's redirect with `refuses_redirect`. Receipts then withheld 0 of a dropper's 20,000, against 18,567 with a current URL.

**Not tried.** A mark on the redirect of an issuer without the ledger, so that a subscriber asks that issuer last.

**Fix.** The status call names its caller, and an issuer that has the ledger does not redirect to one that is still calling. No client has to change.

**Cost.** Subscribers return to their home issuer up to two ticks later.

**Test.** `TestIssuerWithoutTheLedgerLeavesReceiptsToOneThatHasIt` in test/datapath.
