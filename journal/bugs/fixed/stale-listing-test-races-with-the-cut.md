# TestStaleListingYieldsToACurrentOne fails under load

Status: fixed

**Found by.** A run of the tests on a busy machine. Twelve copies on two cores then failed 2 of 189 runs.

**Effect.** The listing had `quotes` without `scores/1`.

**Cause.** The test's set-up. The restarted issuer answered from its cache, so the test could cut it off during its first contact with the ledger, and see a listing that was stale for lack of any contact.
An update that was in flight then made the issuer current for 2 s, as it should. Both failures had an answer that was not marked as stale, which fits; the late update itself was not traced.

**Fix.** That issuer restarts without a path to the ledger, so it is stale throughout. The assertions are unchanged. `TestOnlyACurrentIssuerOverridesAStaleRevocation` still covers an issuer that loses its contact.

**Wrong guess.** That the current issuer had missed the 2.5 s of `comparisonTimeout`. The failed listings took 6 and 103 ms.
