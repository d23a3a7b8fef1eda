# A relay that joins again after a restore never votes

Status: open

Found by an independent test of the operator's tools.

**Promise:** running clients follow a restore, and a relay's daemon "audits its peers and serves on juries by itself".

**How it showed:** two relays joined after a backup. After `ledger restore` their owners repeated `relay join` in the other
order, so each got the other's ID. Both daemons kept running, and were active and present. When a third relay died, the
larger of the two voted on none of its 17 seats, so the jury had no majority. Nothing in the log asks for a restart.

**Cause:** `Relay.Run` in internal/auditnode/relay.go reads the relay's ID once, from the first snapshot, and gives it to the
juror and the peer auditor for the life of the process. The juror therefore looks for the seats of another relay. By
reading, the peer auditor also takes that relay's audit target as its own, and treats itself as a peer.

**Script:** `test/reproductions/tools/rejoined-relay-never-votes.sh`. `CONTROL=1` repeats the joins in the first order; the relay then votes on every seat.
