# One reset of a backup's connection loses the backlog while the primary is unreachable

Status: fixed

**Found by** the search for the mistake of [late-backup-drops-backlog](late-backup-drops-backlog.md) at other places.

**Promise.** The relay keeps a slow reader's backlog (docs/subscriber.md), which outlasts its connection for as long as a reconnection may take (docs/protocol.md).

**Symptom.** A subscriber cannot reach its primary, and receives a burst of 70 MB from a backup at 4 Mbit/s. That connection is reset once, after 20 s.
It gets 4,258 of 7,000 confirmed lines, and a gap. Without the reset it gets all.

**Cause.** `failLink` (internal/subscribercore/relays.go) puts the backup behind the others. The next one starts above the backlog, and the first is then
asked only for repairs, which have no cursor. It evicts the backlog when the closed feed's cursor expires.

**Fix.** Once another feed has passed the backlog, both subscribers ask the disconnected backup for a live feed from the head. If it continues there, it is
the live backup again.

**Rejected.** Dialing the same backup first: a relay that delays its feed and closes it before each rotation would never be replaced.

**Cost.** One dial, which takes the link for repairs. If the backup has frozen, they wait for one connect timeout. A dial that fails is not repeated, so a
backup that returns later still loses the backlog.

**Test.** `disconnected_backup_resumes_its_backlog` of `TestBackupBacklogScenarios` in internal/subscribercore, whose vector the browser subscriber replays.
