# A joined device gets no message for 10 s while 48,000 devices join

Status: fixed

**Found by** `go -C bench run ./cmd/bench-join --issuer-cores 1 --issuers 4 --devices 48000 --concurrency 2000` on 32 otherwise idle cores.

**Symptom.** Two of three runs failed. The publisher sends a message every 5 s, and a device fails the run after 10 s without one, so it is unknown whether the message
was late or lost. One run of 24,000 devices at `--concurrency 500` passed.

Six later runs, alternating 107f1bf6 and c70613fc, failed once, on the later commit and at device 43,229. So the gate's wait for the accept queue, which lies between the two, is no fix.
The five others admitted 2,460 to 3,014 devices a second.

**Method.** Each process logged its scheduling delay, and the devices logged their dials and each message's delay by relay. No message was lost: the overdue one came 5 to 8 s after its publication.

**Cause 1.** A join took 500 ms without an answer for a failure, and dialed further relays. Once handshakes were that slow, each device made over 10 dials in place of 5, which kept them slow.
A join now gives its primary 2.5 s, which exceeds the wait in a relay's queue, and gives the further handshakes as long as the first took. That alone left 5.3 dials, and 1 failure in 3 runs.

**Cause 2.** A process with 8,000 devices lagged by up to 2.5 s while no relay did. Its timers ran before the answers that had arrived, so thousands of subscriptions failed over at once.
The [event gate](../../overload.md) orders those events, and paces such dials. With both fixes 3 runs of 3 passed.

**Wrong guess.** That the publisher had stalled. It reported no error.

**What remains.** Devices that together need more CPU than their machine has are still late. One of three runs with `--watchlist 50` failed so, while the host took a third of the processors' time.

**Tests.** `TestSearchScenarios/join_of_busy_relays_*` in internal/stream/subscribercore, whose vectors the browser replays.
