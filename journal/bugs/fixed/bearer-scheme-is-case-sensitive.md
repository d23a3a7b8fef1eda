# The gateway refused `Authorization: bearer`

Status: fixed

Found by a tester who used the product as a customer would. It answered 401, as it did for a right `?secret=` beside a proxy's Basic header.

**Cause.** It removed only the exact prefix, and preferred any header to the query.

**Fix.** The scheme is compared without case, and either form of the secret suffices.

**Cost.** None.

**Test.** `TestSecretIsAcceptedInEachForm`.
