# One account can hold any number of subscriptions

Status: fixed

Found by a review of the design.

**Cause:** `max_tickets_per_subject` bounded the subscriptions that count toward the audience, and the rate of new ones. An account that renewed
all of them gained 1,024 every three epochs, until it filled the relays' capacity.

**Fix:** an issuer refuses an account's new subscription to a stream while it holds 32 times the limit. Subscriptions that are not renewed
cannot exceed that within the rate limit, so killed subscribers lock out nobody.

**Rejected:** refusing at the limit itself. A killed process releases nothing, and would lock its account out for three epochs.

**Cost:** an account with over 2,048 subscriptions to one stream needs a higher setting. The bound holds at each issuer, and not for an account
that stops renewing and uses its reserve tickets, which relays close first.

**Test:** `TestAccountCannotAccumulateSubscriptionsByRenewingThem` in internal/issuer.
