# After one overload, other streams' live backups leave no bandwidth for a failover

Status: fixed

**Found by** an independent test of the operator's tools and a relay's limits, on real processes.

**Symptom.** Five relays each have `bandwidth_mbit` for 10 feeds. One stream has 10 subscribers, and another has 25 with `--live-backup`. 30 more subscribers of
the first stream come and go. Then one relay crashes. Two subscribers of the first stream received nothing for the 40 s of the test, while the other relays
served 7 second feeds. Without the 30 none stalled. docs/subscriber.md says that a full relay closes a second feed for a subscriber that has none.

**Cause** (read). `ShedTraffic` raises a stream's `minPriority` above that of the last subscription that it closes, and nothing lowers it while the stream keeps a
subscription at that relay. Redundant feeds of other streams then take the bandwidth that becomes free. `ReserveBandwidth` (internal/relay/admission/bandwidth.go)
lets a subscription below `minPriority` displace only a redundant feed of its own stream, the case of [live-backups-block-failover](live-backups-block-failover.md).
By reading, a new primary of that stream is closed too, when it leaves its limited tickets.

**Fix, cost and tests.** Those of [shed-stream-never-regains-bandwidth](shed-stream-never-regains-bandwidth.md), which has the same cause. In the script no subscriber then stalled.
