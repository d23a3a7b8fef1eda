# With a live backup, a subscriber has one feed for as long as its primary is down

Status: open

**Found by.** An independent test of the promises under load and faults.

**Promise.** `--live-backup` receives from two relays at all times, so the failure of one causes no stall.

**Symptom.** One of a stream's five relays had been dead for 15 s. The others were paused one at a time, and one of five subscribers stalled for 1.25 s, in both runs
and with the second release. Without the dead relay, no delay exceeded 0.01 s. No message was lost.

**Cause.** `maintainFeeds` (internal/subscribercore/feeds.go) keeps the primary and at most one backup live. A dead primary keeps its role until the route changes,
which takes an absence of `T/4`, so the backup is the only feed meanwhile.

**Test.** test/reproductions/core/live-backup-keeps-one-feed.sh
