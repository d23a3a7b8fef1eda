# After one relay's restart, `--latest` starts with an outdated message

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** `--latest` starts with the latest retained message (docs/subscriber.md, Receive).

**Symptom.** `publish` sends `old` and exits. One of five relays stops, another `publish` confirms `new`, and the relay starts again.
The first subscriber whose primary is that relay prints `old`, so `--latest --count 1` returns a replaced value. 4 of 20 subscribers in
each of three runs; none without the restart, and none with a889453. Without `--latest`, such a subscriber prints `new` as if it had
been published after its start. With two restarted relays it also happens a minute after the last message.

**Cause.** `restoreStreamLocked` (internal/relay/run_file.go) appends the stored `RunEnd` as the log's head, although later runs may
have passed while the relay was down. The relay follows its peers only after the first subscriber has its `SubscribeAck`.
`considerStart` (internal/subscribercore/start.go) accepts that proof alone if it is younger than a heartbeat interval plus the
deadline, and otherwise the better of two proofs. A backup then repairs the outdated message. Before the run file, a restarted relay
had no proof.

**Fix.** Until it hears a publisher, the relay marks that proof as `head_restored`. A subscription treats it as it does a missing one: it asks the
other relays in turn, for up to 2 s, and starts at the latest proof. With `--latest` it then requests that message itself; that mode
now [asks a majority](cut-off-relay-gives-outdated-latest.md).

**Rejected.** Withholding the proof. After a restart of all relays every new subscription would start at 0, and report a gap.

**Cost.** One more dial for each restarted relay that a starting subscription meets. Subscribers of the second release ignore the mark.

**Test.** `latest_beside_restored_relays` of `TestStartScenarios` in internal/subscribercore, whose vector the browser core replays, and
`TestRestoredHeadIsMarkedUntilAPublisherSendsAFrame` in internal/relay.
