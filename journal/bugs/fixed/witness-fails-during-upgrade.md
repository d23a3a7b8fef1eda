# A witness reported a failed verification of an honest ledger during the upgrade

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** `verify --follow` exited with "export header is invalid" when it used a node of the third release.

**Cause.** Such a node ignores `first_record_index`, and sends everything.

**Fix.** The follower compares the start of a whole export with the records that it has verified, and continues after them.

**Cost.** The witness downloads the whole history for each part while it uses such a node.

**Test.** `TestFollowerComparesAWholeExportWithItsRecords` in verifier.
