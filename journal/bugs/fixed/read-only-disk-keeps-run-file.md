# A relay with a read-only disk confirms runs that its run file denies

Status: fixed

**Found by** reading the run file's code, in an independent test of the clients.

**Symptom.** A relay's disk becomes read-only, and the relay confirms a new run. After a restart it showed the end of the run before as a witness.

**Cause.** After a failed write the relay removes `runs.json` and goes on confirming. It did so even when the removal failed too.

**Fix.** While the outdated file remains, the relay treats the disk as stalled: it forwards a new run, and confirms it once a write or the removal succeeds.

**Cost.** Such a relay does not count toward a new run's majority.

**Test.** `TestRelayConfirmsNoRunWhileItCanNeitherWriteNorRemoveItsRunFile` in internal/relay.
