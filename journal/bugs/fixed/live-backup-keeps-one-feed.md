# With a live backup, a subscriber has one feed for as long as its primary is down

Status: fixed

**Found by.** An independent test of the promises under load and faults.

**Promise.** `--live-backup` receives from two relays at all times, so the failure of one causes no stall.

**Symptom.** One of a stream's five relays had been dead for 15 s. The others were paused one at a time, and one of five subscribers stalled for 1.25 s, in both runs
and with the second release. Without the dead relay, no delay exceeded 0.01 s. No message was lost.

**Cause.** `maintainFeeds` (internal/subscribercore/feeds.go) keeps the primary and at most one backup live. A dead primary keeps its role until the route changes,
which takes an absence of `T/4`, so the backup is the only feed meanwhile.

**Fix.** Once the primary has failed for a second while a backup has no fault, a second backup carries the feed too (second_backup.go, and its
port for browsers). It stops when the primary recovers. A late primary starts none, because its feed still loads the subscriber's path.

**Rejected by reading.** Sharing the first backup's rotation: failing second backups would be dialed without a backoff, or would delay the
replacement of the first. Keeping both backups live during every repair: they hold both backup links, so the link to a third relay would be closed
after its first batch. The second backup therefore stops while a backup has failed a repair.

**Cost.** One more connection while the primary fails, and three times the traffic if that primary sends only invalid frames. There is still one
feed for the second or two after a failure, and for up to 5 s more if the next relay is frozen.

**Test.** `TestLiveBackupHasTwoFeedsWhileThePrimaryFails` in internal/subscribercore, and the vector `second_backup_replaces_a_dead_primary`, which the
browser's core replays.
