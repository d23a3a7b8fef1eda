# A stall of the ledger fails two browser tests

Status: fixed

**Found by.** A run of test/datapath on a loaded machine. Both errors were in the tests, which subscribed while their publisher was still starting.

| Test | Symptom | Cause | Repeated with |
|---|---|---|---|
| `TestBrowserLeavesFrozenPrimaryWithoutChainedTimeouts` | A gap preceded the first message | After 5 s without the ledger the run started provisionally, so the possible gap was right | The ledger stopped for 9 s: 2 of 2 |
| `TestBrowserOfARevokedAccountGetsNoMessageWhileNoIssuerRuns` | The revoked account got three messages | It waited for any state but `live`, which a stream without a publisher has already. Relays check connections once a second | The publisher delayed by 1 to 2 s: 6 of 6 |

**Fix.** A test's network is ready once a relay has shown a frame of a registered run. The tests of revocation first receive a message, and then wait until no relay is connected.
With the same triggers all runs passed.

**Cost.** One more subscription in each test's set-up. A publisher that a test restarts during such a stall still starts provisionally.
