# A home issuer without the ledger stalls its subscribers beside a current issuer

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** The home issuer missed a change of the publisher key. For 60 s its subscribers got none of 100 confirmed
lines, although the other issuer was current.

**Cause.** Subscribers asked the home issuer first and accepted any grant.

**Fix.** An issuer without contact with the ledger marks its grants as stale. The subscriber then asks up to three others at
once for a newer route, which they refuse cheaply if they have none, and takes the newest. A denial by one issuer is likewise
final only if none of up to three others grants.

**Wrong guesses and rejected options.** Asking the others after every refresh that changes nothing would multiply the
issuers' load at each relay failure. Preferring any current issuer would move all subscribers away from the one that counts
them.

**Cost.** While the ledger is down, each ticket request goes to up to four issuers, and a silent one delays it by 2.5 s.

**Test.** `TestSessionFollowsTheCurrentIssuerBesideAStaleHome` and `TestOneIssuersDenialIsNotFinal` in internal/sponsornode,
and web/subscriber/test/issuer.test.ts.
