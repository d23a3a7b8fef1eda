# Jurors of release 77964582 still eject a relay that moves during its case

Status: open

Known issue (Honest relays): Until the other relays are upgraded from the fourth release, their jurors can eject a relay that moves to another address during its case.

**Found by.** A tester of the fixes of the audit. The IDs are those of the [lists for testers](../testing/README.md).

- Severity: medium during an upgrade. Open; the manual now warns of it.
- Promise: P2, and operator.md: a move costs no pay, also during a case.
- Trigger: the ledger, the sponsor daemon and the moving relay are upgraded, and the other relays are not. The relay moves during its follow-up jury.
- Expected: it stays.
- Got: it is ejected, and forfeits its held pay.
- Cause: the fix is in the jurors alone. Earlier ones keep dialing the former address, and the ledger counts their votes.
- Runs: 2 of 2.
- Control: upgraded jurors; it stays.

**Tried.** Nothing: the ledger cannot tell which address a juror has dialed.

**Test.** `relays/released-jurors-eject-moved-relay` in test/reproductions, an expected failure.
