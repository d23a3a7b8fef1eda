# Other subscribers' live backups leave no room for a failover

Status: fixed

**Found by** an independent test of the promises, on real processes.

**Promise.** When a relay stops, a backup takes over in about a second. A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** Five relays declare a capacity of 20. One issuer admits 70 subscribers, within its 75%, and half of them use `--live-backup`.
One relay crashes. The other four have room for 80, yet 8 subscribers received nothing in the 40 s that the test waited, while others kept two feeds.
In a longer run, with no relay to substitute, 6 still had nothing after 280 s. Without that option none stalled. The second release has the fault too, for 6 of 70.

**Cause.** An issuer counts a subscription only at its primary, so live backups fill the rest of each relay's capacity. `newCapacityRequest`
(internal/relay/subscriber.go) gives a second feed and a subscriber's only feed the same priority, `Backup`, and `Capacity.Admit` refuses the newest of
a priority. By reading, the stall lasts until the relay returns or is substituted, which takes over `T/4`, and `ReserveBandwidth` has the same tie.

**Fix.** A subscriber marks a live backup as `redundant` while another relay delivers its stream (internal/subscribercore/redundancy.go, and its port), in `Subscribe` and then
in a `Ping` at each change. A full relay closes those connections first. The backoff after a redundant link ends as soon as a feed is needed, because otherwise a subscriber
whose live backups had been refused would wait seconds for its own failover. In the script none of the 70 subscribers then stalled.

**Rejected** (by reading). A mark in `Subscribe` alone: a backup that was dialed during a fault would keep its priority for good. `SetMode` would restart the feed.

**Cost.** Two optional fields. At a full relay a subscriber can lose its live backup, and then fails over like any other. A relay learns which backups are redundant. A
backup that was needed keeps its priority for 4 s, and one of a subscriber of the second release always does.

**Tests.** `TestLiveBackupYieldsToAFailover` and its browser twin in test/datapath, `TestRedundancyScenarios` in internal/subscribercore,
`TestFullRelayDisplacesARedundantFeedForABackup` in internal/relay, and `TestRedundantFeedYieldsItsBandwidth` in internal/relay/admission.
