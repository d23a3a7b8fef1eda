# An issuer that is cut off from the ledger keeps taking receipts until they expire, so a dropper is paid

Status: open

**Found by** an independent test of the clients and issuers.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors. docs/withholding.md excepts only the receipts that an issuer acknowledged before it stopped.

**Symptom.** Such a relay drops a fifth of its batches. The stream's home issuer is cut off from the ledger for 3.6 epochs, and the other issuer is connected. Receipts withhold 0 of 20,000
for the first whole epoch of that time, in two runs. They withhold 18,351 without the partition, and 9,492 if the issuer is killed instead.

**Cause** (read). Subscribers leave a stale issuer only for a newer route, so it keeps acknowledging their receipts. It weighs them after the partition, when the other issuer
("already submitted") and the ledger (`wrong_state`) refuse the older epochs. It also acknowledges the other issuer's claims for its accounts, so those do not go to the next issuer:
with one stream at each issuer, 5,804 of 40,000 were withheld.

**Test.** test/reproductions/core/issuer-without-ledger-keeps-receipts.sh.
