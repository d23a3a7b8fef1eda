# `subscribe NAME` cannot start while one of two issuers is down

Status: fixed

**Found by** an independent test of likely user reports.

**How it showed.** With the home issuer stopped, `subscribe` exited with 5 although the other one ran.

**Cause.** A source held one address, and a subscriber learned the others only from its first grant.

**Fix.** `Source.FallbackAddresses` holds up to 15 more, from `subscribe NAME` and in the URL of `stream url`. One issuer
with a wrong key no longer ends the start while another has not answered.

**Wrong guesses and rejected options.** A query would be the natural place, but the previous release refuses a URL with one.
It ignores the password, so the options are there.

**Cost.** A longer URL for a sponsor with several issuers. Each silent issuer delays the start by 5 s.

**Test.** `TestSessionStartsAtAFallbackIssuer` in internal/sponsornode, and
`TestStreamURLNamesEveryIssuerAndOutlastsTheServiceKey` in internal/cli.
