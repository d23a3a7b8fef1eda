# Each start cut the replay stream to one replica, and removed its size limit

Status: fixed

Found by a tester of the gateway. Three replicas and `max_bytes` were gone after a restart.

**Cause.** The gateway replaced the whole configuration.

**Fix.** It changes only the subjects and the maximum age, and only if they differ.

**Cost.** None.

**Test.** `TestOutputHistory/ReplicatedReplay`.
