# Closing the last stream in a partition refunds the time that its relays have served

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** The ledger lost all relays and the publisher. The stream flowed for five epochs, the sponsor closed it, and the partition lasted four more. It paid 2 s of 50 s.

**Cause.** An outage of most of the stake continued only while one of those relays held a position. After the closure every listed piece expired, although reports could still pay the ended tenures.

**Fix.** Under rules 5 it also continues while one of them has held a position after its last sighting and the horizon.

**Cost.** If most of the stake dies while it holds positions, the horizon waits up to `288 T` even after closures or substitutions, and so does the refund of the unpaid time. A network that closes its streams before it stops its relays does not wait.
While no missing relay has a position, each seal of such an outage reads the streams' ended tenures until it finds one.

**Tests.** `TestStreamThatClosesInALongPartitionPaysForIt` and `TestRelaysThatStopAfterTheClosureEndTheirOutage` in internal/ledger/state.
