# With a deadline of 500 ms or less, a publisher's first burst can cost a relay some pay

Status: fixed

**Found by.** The runs of the fix of [publisher-burst-convicts-shared-relay](publisher-burst-convicts-shared-relay.md).

**Promise.** A relay that forwards every batch at once loses no pay.

**Symptom.** In that entry's network, with a deadline of 500 ms, the relay that carried both streams lost 9 of 60,000 in one of four runs.
With 250 ms five relays lost 0.4% to 2.3% of their pay, in two of two runs, so more than the first burst may be late. With one publisher for each stream
none lost any, in one run on a less loaded machine.

**Cause.** A log of the subscribers' counted losses showed nearly all of them in the first burst, also for relays without the bursting stream. The burst fills
the uplink's queue, and TCP then delays each connection differently, by seconds. A relay learns that only when the late frame arrives, so it sought a peer
after the loss. Later bursts found the peer in place.

**Fix.** If half of the deadline is shorter than the trial of one peer, each relay always fetches from the next relay of the route (internal/relay/peer_ring.go).
The first copy that reaches any relay goes around that ring. A relay skips a peer that fails, and retries it. The ring supplies only the next batch of the current
run, and only while the publisher link works, so it cannot change a run, open a gap or hide a stall.

With the first burst 18 s after the start, subscribers counted 6,583 lost batches before the fix and none after it. With live backups they counted
374 and none, apart from about 80 in the first second of their own process in both runs. Each figure is from one run on a busy machine. The reproduction
itself judged deductions, which receipts make only at random. It showed none in that day's runs, with or without the fix.

**Rejected by argument.** Priority for the steady stream in the publisher's socket does not help the relays whose connections only share the uplink. Dialing
as soon as the late frame arrives is still after the loss.

**Cost.** With a deadline under 4.5 s, a relay receives and verifies the stream twice, sends one more copy, and holds two more connections. In `reference` that is [30% more processor time](../slow-handshakes-hide-periodic-silence.md) for each relay. The default of 5 s is
unchanged, so a first burst that blocks one link for over 5 s can still count. A peer that delays its copies breaks the ring, and a copy takes one hop for each relay.

**Tests.** internal/relay/peer_ring_test.go.
