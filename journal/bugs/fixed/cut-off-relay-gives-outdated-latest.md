# A relay that missed a run makes `--latest` start with an outdated message

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** `--latest` starts with the latest retained message (docs/subscriber.md, Receive).

**Symptom.** `publish` sends `old` and exits. A second `publish` cannot reach one of five relays, gets `new` confirmed, and exits with 0. 5 s later,
with no fault left, the subscriber whose primary is that relay starts with `old`, so `--latest --count 1` returns a replaced value. A random history
showed the same with a paused relay and a delayed one.

**Cause.** `considerStart` (internal/subscribercore/start.go) accepts one relay's proof if it is younger than a heartbeat interval plus the deadline,
35 s by default, also if it is a `RunEnd`. The relay follows its peers only after its first subscriber has the `SubscribeAck`. The fix of
[restarted-relay-gives-outdated-latest](restarted-relay-gives-outdated-latest.md) covers only a proof that the relay has read from its disk.

**Fix.** No proof shows that its relay has missed nothing, but every majority includes a relay that has acknowledged the latest confirmed message.
With `--latest` a subscription therefore takes the latest proof of a majority; an empty or restored relay does not count. After the first answer it dials
the others at once, without a live feed, and one more for each that is overdue. It buffers the primary's batches meanwhile, because a repair of them would
count as that relay's loss.

**Cost.** With `--latest`, a handshake with a majority of the relays in place of one, and the duration of a second handshake before the first message.
Each round of frozen relays adds 0.5 s.

**Limit.** If no majority answers within 2 s of the first relay, the subscription starts at the best proof that it has. One without `--latest` still
trusts a single recent proof, so it can begin with messages that were confirmed up to a heartbeat interval plus the deadline before its start.

**Upgrade.** `--latest`, `StartAtLatest` and `startAtLatest` briefly connect to a majority of the stream's relays.

**Test.** `TestLatestIsFoundBesideEveryMinorityOfOutdatedRelays`, `TestLatestOnABusyStreamIsNoLossOfThePrimary` and the `latest_beside_outdated_` scenarios of
`TestStartScenarios` in internal/subscribercore, whose vectors the browser core replays.
