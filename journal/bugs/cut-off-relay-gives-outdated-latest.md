# A relay that missed a run makes `--latest` start with an outdated message

Status: open

**Found by.** An independent test of the clients.

**Promise.** `--latest` starts with the latest retained message (docs/subscriber.md, Receive).

**Symptom.** `publish` sends `old` and exits. A second `publish` cannot reach one of five relays, gets `new` confirmed, and exits with 0. 5 s later,
with no fault left, the subscriber whose primary is that relay starts with `old`, so `--latest --count 1` returns a replaced value. A random history
showed the same with a paused relay and a delayed one.

**Cause.** `considerStart` (internal/subscribercore/start.go) accepts one relay's proof if it is younger than a heartbeat interval plus the deadline,
35 s by default, also if it is a `RunEnd`. The relay follows its peers only after its first subscriber has the `SubscribeAck`. The fix of
[restarted-relay-gives-outdated-latest](restarted-relay-gives-outdated-latest.md) covers only a proof that the relay has read from its disk.

**Test.** [cut-off-relay-gives-outdated-latest.sh](../../test/reproductions/clients/cut-off-relay-gives-outdated-latest.sh)
