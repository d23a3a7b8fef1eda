# A move while the publisher is cut off fails every later flush

Status: fixed

**Found by** an independent test of the publishers and subscribers.

**Promise.** A publisher redials and resends by itself, and a message is confirmed once a majority of the relays has acknowledged it.

**Symptom.** A stream's only publisher is cut off from its five relays, and a move adds one that it reaches. After the partition every `Flush`
fails, and `publish` exits with 1: "the relays followed another publisher". There is no other, and the subscribers have every message.
The second release exits with 0.

**Cause.** The previous relays learn of the publisher's uncertain run from the new one. The publisher cannot tell whether they discarded its waiting
messages for a standby's, so it counts none of them. That is the stated cost of the fix for
[takeover-confirms-message-on-minority](takeover-confirms-message-on-minority.md).

**Fix.** The relay can tell. Each acknowledgement states `fork_end`, the last sequence number at which its frames do not form one chain. The publisher
counts the relay for every message above it. That now applies to added relays too, and after a tie or a takeover from an earlier publisher.

**Rejected options.** Counting the relays anyway confirms a message that only a minority has. A list of the runs that a relay has followed misses
another run's batch that fills a gap later.

**Cost.** Two to ten bytes in each `StreamAck`, and 16 bytes for each of a stream's last 16 generations at a relay. With a majority of relays of the second
release the flush still fails. So it does after a real standby, and then every later one does, as documented. Subscribers still report the possible gap of
[replaced-majority-gives-gap](replaced-majority-gives-gap.md).

**Test.** `TestMoveDuringAPartitionFailsAFlushOnlyAfterATakeover` in internal/publishercore, internal/relay/streamlog/fork_test.go, and
`TestAckStatesTheEndOfAFork` in internal/relay. The three tests `TestRelayThatLearnsOf*FromAPeer*` now copy real frames, with and without the field.

**Independent check of the changed tests.** The three keep every assertion and are as strict as before. All fail without `recordFork`, and without the rule
for relays of the second release. Removing any of the three calls of `markTakeover`, or either comparison that detects a fork, fails at least one.
