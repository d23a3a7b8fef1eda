# After a short restart of the counter, the standby's few receipts displace the counter's

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** Of two issuers, the first stopped `0.2 T` after an epoch's end, with about 80% of its receipts, and started at `0.35 T`. A relay that had served nobody lost 35% and 41% of that epoch's pay
in two runs. It lost 99% without the restart, and 99% with the same restart of 77964582.

**Cause.** Since [receipts outlast an outage](issuer-outage-drops-receipts.md), an issuer closes no epoch for `T/2` after its start. The former counter still submitted at `3T/4`, and the ledger applies only the first claims.

**Fix.** A former counter submits at `5T/4`. An issuer that starts before `T/2` closes the epoch by `T`, and one that starts later finds it closed by the standby.

**Cost.** Claims that only a former counter has reach the ledger `T/2` later, with `3T/4` left.

**What remains.** The ledger still applies one counter's claims, so a counter that was down for most of the receipts displaces a standby that has them, as in 77964582.
Adding both would apply an account's limit twice, and passing receipts between issuers needs a new call.

**Tests.** `TestFormerCounterSubmitsAQuarterOfAnEpochAfterThePresentOne` in internal/sponsor/claims, which now restarts the present counter at each tick, and `outages/standby-claims-precede-restarted-counter` in test/reproductions.
