# An issuer that is cut off from the ledger keeps taking receipts until they expire, so a dropper is paid

Status: fixed

**Found by** an independent test of the clients and issuers.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors. docs/withholding.md excepts only the receipts that an issuer acknowledged before it stopped.

**Symptom.** Such a relay drops a fifth of its batches. The stream's home issuer is cut off from the ledger for 3.6 epochs, and the other issuer is connected. Receipts withhold 0 of 20,000
for the first whole epoch of that time, in two runs. They withhold 18,351 without the partition, and 9,492 if the issuer is killed instead.

**Cause** (read). Subscribers leave a stale issuer only for a newer route, so it keeps acknowledging their receipts. It weighs them after the partition, when the other issuer
("already submitted") and the ledger (`wrong_state`) refuse the older epochs. It also acknowledges the other issuer's claims for its accounts, so those do not go to the next issuer:
with one stream at each issuer, 5,804 of 40,000 were withheld.

**Fix**, under rules 3. An issuer without the ledger asks the others at each tick whether they have it (`GetIssuerStatus`). If one does, it refuses claims and receipts, and redirects billed
subscribers there. It keeps the receipts of a subscriber that returns because the redirect failed, and all of them while no issuer has the ledger.

**Failed attempt.** That alone withheld only half, as with a killed issuer. The second issuer added the subscribers that had moved to the silent home issuer's last report, which includes
them. It now subtracts them until the home issuer answers or their old tickets expire. Receipts then withheld 90% to 93% of each epoch, with the partition and with a killed issuer.

**Cost.** During a ledger outage each issuer calls every other at each tick. An issuer that reaches neither the ledger nor another issuer cannot tell its partition from an outage, and
still keeps its receipts.

**Test.** `TestIssuerWithoutTheLedgerLeavesReceiptsToOneThatHasIt` in test/datapath, and `TestMovedSubscribersLeaveTheReportOfASilentHomeIssuer` in internal/issuer.
