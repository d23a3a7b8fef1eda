# A ticket outlasts its token by up to 5 s

Status: fixed

**Found by** two independent tests, of access control and of the documented promises.

**How it showed.** About 80 messages that were published up to 4.3 s after `exp` were delivered.

**Cause.** The issuer raised a token's remaining time to 5 s, and renewals come closer together near the expiry, so one
always fell in that time.

**Fix.** The ticket ends with the token.

**Cost.** A token in its last round may get a ticket that a relay with a leading clock already refuses; the subscription then
ends as denied.

**Test.** `TestTicketOfAnExpiringTokenDoesNotOutlastIt` in internal/sponsornode.
