# The subscriber's fixes: finds and results

| Script | Cause | State |
|---|---|---|
| `silent-issuer-stops-listings` | An abandoned request lowered no issuer's rank, and each listing began at the silent one | Fixed |
| `page/queued-page-reports-gaps` | The 2 s for a majority's proofs ran during the page's queue of handshakes | Fixed |
| `restarted-relays-give-latest-a-gap` | A restored proof counts toward no majority, deliberately | Documented in docs/subscriber.md; the script still exits with 1 |

Two browser tests failed through their own errors; see journal/bugs/fixed/ledger-stall-fails-browser-tests.md.

## What held

- Released and new `subscribe` with a released issuer, a new one and both, on released relays and ledger: last values, wildcards, closure and cursor files.
- Without large datagrams a join takes 4.2 s if both sides are new, and otherwise 26 s.
- Eight concurrent `sponsor revoke` of 20 accounts each.
- Eight wildcards through a closure with a partitioned issuer, and eight through a ledger outage, a killed issuer and a recreated name.
- `--latest` on six new streams, with two of five relays frozen (4 runs), and resumed after a rolling restart or a recreated name.
- A slow reader in Node got 4,000 of 4,000 messages with its primary healthy, killed and frozen.

## Leads

- Seen once: Node exits over 20 s after `close()` if its relay is frozen, probably after the close timeout of `ws`.
- Read: a named stream that closed while its cursor file was among last values ends `subscribe a b` at each start.
- Read: a released and a new process lock different files if the cursor file is a symbolic link.
- Not run: the released JavaScript package with new issuers, and a revocation across the activation of rules 5.
