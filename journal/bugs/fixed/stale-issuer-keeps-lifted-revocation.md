# One issuer without the ledger refuses half of a restored customer's joins

Status: fixed

**Found by.** A tester of tickets and revocation.

**Symptom.** After `sponsor revoke --undo`, 4 to 9 of 16 joins exited with 3 while one of two issuers had lost the ledger.

**Cause.** A revocation ended the pass over the issuers, and did not state that the view was stale.

**Fix.** It states that. The client then asks up to three others, and accepts only a grant that is not stale.

**Cost.** In the up to 10 s before an issuer notices its partition, its refusal is still final.

**Wrong guesses.** Treating it as any other denial would let an issuer that has missed the revocation admit the account.

**Test.** `TestOnlyACurrentIssuerOverridesAStaleRevocation` in test/datapath, and its twin in web/subscriber/test/issuer.test.ts.
