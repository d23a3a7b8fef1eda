# Review of assumptions and defaults

A reading of the ledger, the data path, the audit drivers and the CLI against the libraries that they rely on and
against hostile input. It was done by a model that had not written the code. The audit's statistical core and the
simulator were not read.

"Reproduced" means that the named test failed before the fix. The other faults were found by reading; their tests were
written with the fix and were not run against the old code.

## What the faults had in common

The consensus, cryptography and arithmetic had no fault. Nearly every fault was a value that an untrusted party
chooses and that the code used as an excuse: a close code, a status, the end of a backlog, an address, a relay status,
unknown fields. The existing tests covered relays that drop, alter or go silent, but none that stays busy while
delivering nothing.

## Faults fixed

### Ledger

| fault | fix | test |
|---|---|---|
| Any sponsor could file a sentinel record against any relay that was not active. Jurors follow such a record, and a guilty relay in maintenance or unbonding is slashed. | The relay must serve that sponsor, or have served it when it paused or left. | `TestSponsorAccusesOnlyRelaysThatServedIt`, reproduced |
| vtprotobuf's `CloneVT` keeps unknown fields. Only the nested samples were checked, so a flag, record or vote stored up to 512 KiB in a case that goes to every participant. | Refused. | `TestCaseStoresNoUnknownFields`, reproduced |
| A second sponsor could reuse a publisher key and stream name. The publisher then failed on the ambiguous name, or published to that stream once its own was closed. | A publisher key belongs to one sponsor. | `TestPublisherKeyBelongsToOneSponsor`, reproduced |
| A substitute that paused, and returned after the first holder, displaced that holder for good. | Each stream orders its reservations, and taking one cancels the later ones. | `TestFirstHolderGetsPositionBackInAnyOrderOfReturn`, reproduced |
| One signer could keep an hour of requests at 5,000 a second in every node's memory. | A transaction costs one more rate token for every 4 minutes of lifetime. | `TestLongLifetimeCountsAgainstSignerRate` |

For the substitute, the simpler rule "a substitute reserves nothing" was rejected: an honest substitute would lose its
position for good to a short pause, even when the first holder never returns.

### Subscribers and publisher

| fault | fix | test |
|---|---|---|
| A relay held a Go subscription for good by alternating its status, which restarted the wait. | Two changes restart it; more do not. | `TestSubscriberLeavesRelayThatSendsNoNewMessage`, reproduced |
| It did the same by replaying a frame more often than every 10 ms, so that no read timed out. | A frame that brings nothing new also starts a due comparison. | The same, reproduced |
| It could close with `SLOW_READER` or `TICKET_EXPIRED` without end and keep its rank. | It moves back in the order, with no report. | The same |
| A backlog was never late, and the relay states where it ends. | It excuses lateness for one heartbeat interval. | `TestSubscriberLeavesRelayWithSlowBacklog`, reproduced |
| A repair reported a gap after three quick passes while the honest relays were merely behind the dropper. | A relay that is behind counts as unreachable. | `TestRepairWaitsForRelaysThatAreBehind`, reproduced |
| After a crash a publisher cannot name its last message, so a message dropped just before was skipped silently. | A predecessor below the head prompts a repair from two other relays. | `TestMessageDroppedBeforePublisherCrashIsRepaired`, reproduced |
| The relay ignored `since_us` in a repair, and sent a new subscriber its whole history. | It honors it. | `TestRepairByTimeOmitsEarlierMessages`, reproduced |
| The publisher evicted a message once the first relay to connect had it. | Relays on their first attempt count toward the majority. | `TestMessageIsRetainedForRelaysThatAreStillConnecting` |
| The browser subscriber never returned to its primary and ignored lateness. It also shared the faults above about replays, close codes, repairs and crashes. | As in Go. | `TestBrowser...` in `test/datapath` |

The close-code cases first passed on the old code, because the test's relay keeps the old connection and refuses the
second with `TICKET_IN_USE`. The test now also requires a counted failover.

### Audit and issuer

| fault | fix | test |
|---|---|---|
| One `UpdateRelay` with a new address marked every stream as removed, which ended any audit, a jury's included. | Samples follow the address. | `TestAuditFollowsAChangeOfAddress` |
| Callers with fresh keys could use up the issuer's 500 ledger queries a second, after which it refused jurors. | Past that rate it uses a list of all relays, read at most ten times an epoch. | `TestRelayIsAdmittedWhileOthersExhaustLedgerQueries` |
| A receipt padded with unknown fields pushed a relay's whole batch of reports past the sentinel's size limit. | A receipt has at most 400 bytes. | The `padding` case in `internal/ticket` |
| A released ticket stays valid at relays, so releasing evaded the limit for each token subject. | Released, unexpired tickets are bounded at 16 times that limit. | `TestReleasingDoesNotEvadeTheSubjectLimit` |

### Listeners and defaults

| fault | fix | test |
|---|---|---|
| Connect 1.21 accepts gzip requests even when responses are never compressed, and inflates an oversized one to its end to name its size. It also reads an oversized plain body to its end. | No handler accepts compression, and every body ends at its limit. | `TestCompressedRequestIsRefused`, `TestRequestBodyEndsAtLimit` |
| A node buffered 4 MiB for each of 256 calls on each connection before it knew any signer. | Queries have 16 KiB; large `Submit` bodies share 64 MiB. | `TestLargeRequestsInProgressShareOneBudget` |
| The issuer, sentinel, dashboard, monitor and WebSocket listeners left clients past their limit waiting. | They share the node's listener, which closes at once. | `TestConnectionPastLimitIsClosed` |
| A browser listener on a public address served plain HTTP by default, which exposes tokens and lets the network replace the publisher's key. | It needs a certificate, loopback or `browser_plaintext`. | `TestBrowserListenerIsPlaintextOnlyOnLoopbackOrOnRequest` |
| `subscribe NAME --token-file` sent the token to whichever sponsor had that name. | It needs the URL or a sponsor. | `TestTokenGoesOnlyToNamedSponsor` |

Also added: `make fuzz`; fuzz targets for the relay's frame handling, grants, tokens, the sequence file and text
values; the archive's fixture; tests of `audit_proxy`, `audit_source_ip`, the browser certificate and ticket renewal.

A first `make fuzz` at 4 s a target found no failing input. Its last target ended with the fuzzing engine's own "context
deadline exceeded" when its time ran out, so the default is now a count of executions.

## Checked, with no fault

| subject | suspicion | why it is wrong |
|---|---|---|
| Raft | A vote or acknowledgement leaves before its sync. | Responses wait for every earlier write, and so does `MsgVote`. A commit index is stored only with or after its entries, and is clamped at load. |
| Pebble | Without a write-ahead log, damage gives a wrong answer. | Progress is in the batch of its events. `TestDamagedArchiveIsRebuiltAndNeverWrong` removes, truncates and alters each file; every case rebuilds by the second start. |
| kyber | Its DKG needs justifications that the ledger omits. | Only `share` and the pairing are used. Points must be canonical and not the identity, and a reshared secret is checked against the active polynomial. |
| Ed25519 | The key cache disagrees with single verification, or skips a batch entry for an invalid key. | curve25519-voi adds such a key as a failing entry. Existing tests cover small-order keys and non-canonical scalars. Deduplication uses the request ID, not the signature. |
| crypto/tls | The timeout that the epoll loop uses for "no more input" becomes permanent. | It is a temporary `net.Error`, which `tls.Conn` does not keep. Bytes read past the first frame are drained at attachment. |
| Requests | A transaction replays after the ledger forgets it. | It is forgotten only after its expiry's whole second has passed in ledger time, and is then expired. |
| Money | A sum overflows, or `Scale` panics. | The supply is below 2^63, lifetime totals saturate, and every fraction is guarded. |
| Determinism | Map order reaches the state. | Every iteration is sorted or independent of order, and restored indexes equal the live ones. |
| Alert rules | They do not parse. | `promtool check rules --lint=all` (2.42) accepts all 12, and every metric that they name exists. |

**Presence is linear.** A report cost 57 times as much at ten times the scale. The best of 200 calls of `RecordPresence`
naming every relay, on a heavily shared AMD EPYC machine:

| relays | 6,000 | 15,000 | 30,000 | 60,000 | 120,000 |
|---|---|---|---|---|---|
| ns for each relay | 11 | 8 | 17 | 50 | 52 |

The cost for each relay is flat on both sides of one step, as expected when the records outgrow the CPU cache. At 60,000
relays that is 3 ms every 10 s, so the code is unchanged.

## Faults left

These remained in the first release. The [README](../README.md#known-issues) has the present ones.

- **The start of a subscription rests on its first relay's word.** The relay can state a head a few messages ahead and
  withhold those, silently, for up to 45 s of traffic. A check at a second relay would double the handshakes of every
  subscription. The better fix is a signed proof of the head in `SubscribeAck`, which changes the wire format.
- **A repair that spans a publisher's crash** trusts the repairing relay not to skip the messages before the crash, and
  so does a subscriber whose head is exactly the publisher's stale one.
- **A relay that overstates its head on a later link is not reported** for the gaps below it. They are still repaired.
- **A sponsor's false record slashes a relay of its own streams that is leaving or in maintenance.** Without that rule a
  dropper escapes the slash by leaving.
- **Transactions cost no fee,** so a funded key can grow the history and the accounts at its rate limit. Only
  large rejected transactions have a lower limit.
- **Anonymous callers can fill shared slots:** connections, watches, exports (which backups share) and the budget for
  large requests. A watch of a large sponsor is also expensive for the node.
- **Retired ledger node keys still decrypt their shares** from any export.
