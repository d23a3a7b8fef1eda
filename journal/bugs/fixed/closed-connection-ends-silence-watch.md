# In a small network, several silent relays that close idle connections outlast three epochs

Status: fixed

**Found by.** A tester's lead, reproduced in virtual time with a patch that makes droppers close each sample's connection after 60 s, as a proxy would.

**Symptom.** 80 relays, 1.1 million deliveries an epoch and `T` = 600 s.

| silent relays | not ejected within three epochs | audit messages, worst three epochs |
|---|---|---|
| Four that keep their connections | 0 of 96 | 0.42% |
| One that closes them | 0 of 24 | 0.48% |
| Four that close them | 72 of 96 | 0.67% |
| The same, with the attempt below | 16 of 96 | 0.92% |

**Cause.** A watch is cheap because it holds one connection. A close ends it without a result, and makes the sentinel's samples allege a refusal. The relay
then needs ordinary juries, of which the bucket affords [one at a time](../path-fault-droppers-stay.md).

**Tried.** A watch that resumes after each close. It costs about 100 messages a seat, of which the ledger has reserved 24. The panels spent 0.39% of the
deliveries, above their share of 0.325%, and a sixth of the relays still stayed.

**Rejected.** Pings cost as much as redials. WebSocket pings would satisfy a proxy, but a relay that is silent on purpose can close the connection itself.

**Test.** `TestSmallestSeatEjectsASilentRelayThatClosesIdleConnections` in internal/audit, an expected failure.

**Fix.** Silence watches no longer exist. A [counting jury](../../counting-jury.md) takes a silent sample as a miss after one heartbeat interval, and a closed connection as one too. `TestLeastSeatEjectsARelayThatServesNobody` has this relay.
