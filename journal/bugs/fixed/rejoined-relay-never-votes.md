# A relay that joins again after a restore never votes

Status: fixed

Found by an independent test of the operator's tools.

**Promise:** running clients follow a restore, and a relay's daemon "audits its peers and serves on juries by itself".

**How it showed:** two relays joined after a backup. After `ledger restore` their owners repeated `relay join` in the other
order, so each got the other's ID. Both daemons kept running, and were active and present. When a third relay died, the
larger of the two voted on none of its 17 seats, so the jury had no majority. Nothing in the log asks for a restart.

**Cause:** `Relay.Run` in internal/auditnode/relay.go read the relay's ID once, from the first snapshot, and gave it to the
juror and the peer auditor for the life of the process. The juror therefore looks for the seats of another relay. By
reading, the peer auditor also takes that relay's audit target as its own, and treats itself as a peer.

**Fix:** the auditor follows its view, and starts new cores when its ID changes. A sentinel kept its sponsor's ID in the same
way, and does the same.

**Test:** `TestCoresRestartWhenARestoreChangesTheRelayID` in internal/auditnode. The script of the find, on real processes, passed
with the fix.
