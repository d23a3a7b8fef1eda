# An issuer that is cut off from the ledger burns honest relays' pay

Status: fixed

**Found by** an independent test of verdicts and pay.

**How it showed.** The issuer had no ledger for 33 s while positions moved, and 1,554 was burned from three healthy relays.

**Cause.** The issuer closed the epoch by its own clock, with a view that showed no removal.

**Fix.** At the usual time an epoch is only sealed, which frees its loads. It is weighed once the view's ledger time has
passed its end, and limited a quarter of an epoch after that.

**Wrong guesses and rejected options.** Delaying only the weighing would make all issuers weigh and limit in the same tick
after a ledger outage, and so refuse each other's claims. Keeping unweighed epochs whole would take about 50 MB each for
40,000 streams.

**Cost.** After a ledger outage, claims reach the ledger a quarter of an epoch later than before.

**Test.** `TestOutageAfterARemovalClaimsNothing` and `TestIssuerWithoutTheLedgerWeighsItsReceiptsLater` in internal/issuer.
