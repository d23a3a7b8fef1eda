# After a ledger outage, silent minority nodes cost running relays their pay

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** A relay's unpaid time never exceeds its real downtime.

**Symptom.** With `T` = 20 s, five ledger nodes returned from an outage of 15 s, and two of them then fell silent for 14 s. After three such
cycles, 7 and 6 of 16 relays in two runs had up to 18 s of unpaid time, although each ran and reached the majority throughout. The two silent nodes alone cost nothing.
Two runs of a random load showed it too. With `T` = 300 s and longer faults, 5 of 16 relays lost 13 to 26 s.

**Cause.** After an outage longer than the grace, a view that has not yet reconnected lags by more than the grace at once, so `proveLag`
(internal/view/view.go) withholds every keepalive. The watch reconnects far more slowly than a keepalive would: it keeps the outage's backoff of 2 s, and
its attempt on a silent node lasts until `getWatchTimeout` and at least 3 s. A build without `proveLag` had no unpaid time, in one run.

**Fix.** A lag needs a grace of sealed rounds as well as a grace of time. An outage is one round, so the watch has as long to reconnect
after it as at any other time.

**Cost.** After a restore from a backup, a watch that delivers nothing proves no lag until the rounds have passed those of its view.

**Test.** `TestLedgerOutageProvesNoLag` in internal/view.
