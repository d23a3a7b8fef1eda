# One issuer without the ledger hides new streams from half of all watchlists

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** A stream was open for 60 s while one of two issuers had lost the ledger. Of 12 watchlists, 4 to 6 never named it.

**Cause.** A listing took the first answer, in an order that is fixed for a client, and had no `stale` flag.

**Fix.** A listing has that flag. After a stale one the client asks up to three others, and takes a current answer, or else the names of all stale ones. The
flag lags by up to 10 s, so each listing also starts at another issuer than the last.

**Cost.** While the whole ledger is down, a listing is up to four requests. A silent issuer delays one listing a minute by 5 s for every client that alternates
with it, and no longer only for those that prefer it.

**Wrong guesses.** Refusing stale listings would stop every wildcard during an outage of the ledger.

**Test.** `TestStaleListingYieldsToACurrentOne` in test/datapath, web/subscriber/test/watchlist.test.ts, and the probe `watchlists` of test/robustness.
