# A second issuer halves the audience that a stream admits

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** Five relays had room for 60 subscriptions. With two issuers, 30 of 50 subscribers got a ticket.

**Cause.** Each issuer has an equal share of a relay's capacity, but all of a stream's subscribers went to its home issuer.

**Fix.** A home issuer whose share is full redirects to a random other one. Go subscribers of the previous release follow
that too.

**Wrong guesses and rejected options.** Giving the home issuer the whole capacity would overfill the relays whenever another
issuer stands in for it, because issuers do not see one another's leases.

**Cost.** Like any subscriber of another issuer, those beyond the home's share renew ten times as often, do not count toward
the audience, and withhold no pay.

**Test.** `TestOneStreamUsesEveryIssuersShareOfTheCapacity` in internal/sponsornode.
