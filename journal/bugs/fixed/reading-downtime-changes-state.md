# Reading a relay's confirmations changed the ledger's state

Status: fixed

**Found by** a tester of the changes of the audit, by reading. Two tests then showed it; it was not repeated on real processes. It was a regression of [jury-sizes](../../jury-sizes.md), and in no release.

**Symptom.** Under rules 4 the state's hash differed from that of release 77964582. Under rules 5 a sentinel's query of its allowance wrote to the state under the read lock, and during
a catch-up changed the hash of the one node that answered. A member with another hash attests a saved state that no majority shares. No verdict or payment differed.

**Cause.** `listDowntime` also deletes the expired entries of the relay's record. `wouldDelayFollowUp` called it before it checked the rules' version, and `GetAuditAllowance` reached it through the commitments.

**Fix.** From rules 5 on `listDowntime` only reads. Rules 4 call it where their release did.

**Cost.** Under rules 5 an expired entry stays for up to an epoch longer.

**Tests.** `TestRules4GiveTheStatesOfTheirRelease` compares the court's state after each of 9,000 random rounds with hashes from 77964582. `TestQueryOfTheAuditAllowanceChangesNoState` has the catch-up.
