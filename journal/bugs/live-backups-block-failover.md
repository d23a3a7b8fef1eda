# Other subscribers' live backups leave no room for a failover

Status: open

**Found by** an independent test of the promises, on real processes.

**Promise.** When a relay stops, a backup takes over in about a second. A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** Five relays declare a capacity of 20. One issuer admits 70 subscribers, within its 75%, and half of them use `--live-backup`.
One relay crashes. The other four have room for 80, yet 8 subscribers received nothing in the 40 s that the test waited, while others kept two feeds.
Without that option none stalled. The second release has the fault too, for 6 of 70.

**Cause.** An issuer counts a subscription only at its primary, so live backups fill the rest of each relay's capacity. `newCapacityRequest`
(internal/relay/subscriber.go) gives a second feed and a subscriber's only feed the same priority, `Backup`, and `Capacity.Admit` refuses the newest of
a priority. By reading, the stall lasts until the relay returns or is substituted, which takes over `T/4`, and `ReserveBandwidth` has the same tie.

**Not tried.** Letting a subscriber mark a link as redundant while its primary delivers, with a priority below `Backup`.

**Test.** test/reproductions/core/live-backups-block-failover.sh.
