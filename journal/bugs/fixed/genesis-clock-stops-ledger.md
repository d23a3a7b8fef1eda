# One wrong clock at `genesis create` stopped the new ledger

Status: fixed

Found by an independent test of the ledger.

**How it showed.** The workstation that wrote the genesis was two hours ahead. The ledger stayed at round 1, and rejected every transaction as expired.

**Cause.** The ledger's time started at `created_at_ms`, and never goes back.

**Fix.** Under rules 3 the first seal sets the time to the members' clocks, also backward, unless a transaction has been recorded by then.

**Rejected.** A check in `ledger init` misses a genesis that was written on the same host.

**Cost.** None.

**Test.** `TestFirstSealCorrectsAGenesisFromTheFuture`.
