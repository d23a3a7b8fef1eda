# A subscription just after a ledger outage can get the closed stream of a reused name

Status: open

Known issue (Stalls and wrong reports): For a few seconds after a ledger outage, a subscription to a name that was just closed and created again gets the closed stream, and ends with `ErrUnknownStream`.

**Found by** two independent tests on real processes.

**Symptom.** `stream close X` and `stream create X` succeed as the ledger returns. `subscribe` then starts, receives nothing of the new stream, and exits with 4 although X is open.
A second `subscribe --after 1` gets every message.

**Cause.** The issuers still serve their cached view, and a URL has only the name. A later grant with a higher stream ID counts as a closure (internal/stream/issuerclient/session.go).

**Not tried.** A session whose grants were all stale could continue on the higher ID with a possible gap, as a publisher does for a cached name.
