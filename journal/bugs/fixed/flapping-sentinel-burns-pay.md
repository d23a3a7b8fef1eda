# A flap of the sentinel's own uplink burned healthy relays' pay

Status: fixed

**Found by** a tester of the relay operator's tools. With the sponsor's uplink down for 8 s of every 10, up to three of seven relays lost 10% to 37% of an epoch's pay.

**Cause.** A control answered while the uplink worked. The confirming dial, half a deadline later, fell into the next flap, and counted.

**Fix.** A sentinel or a peer dials the control again together with the confirming dial, and counts the outage only if that is answered. Otherwise it
starts again with the next control. [The options](../../current-observations.md#a-flapping-uplink).

**Cost.** Two messages for each confirmed outage, except a silence in which the relay has answered a ping.

**What remains.** Seats make no such dial. An open connection whose retransmissions still back off a deadline after a long outage of the uplink fails its sample, once.

**Wrong guess.** Checking every outage. The sentinel's budget then delayed the juries of silent relays: 11 of 40 runs of `quiet_streams.toml` ejected one late, against 4.

**Tests.** `TestSentinelWithAFlappingUplinkClaimsNothing`, `TestColludingControlCannotVoidAnOutageByRefusingThePathCheck`.
