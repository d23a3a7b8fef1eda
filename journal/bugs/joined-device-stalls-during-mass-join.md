# A joined device gets no message for 10 s while 48,000 devices join

Status: open

Known issue (Stalls and wrong reports): While 48,000 devices join one stream on one machine, a device that has joined can get no message for 10 s. The cause is unknown, and may be the machine's load.

**Found by** `go -C bench run ./cmd/bench-join --issuer-cores 1 --issuers 4 --devices 48000 --concurrency 2000` on 32 otherwise idle cores.

**Symptom.** Two of three runs failed. The publisher sends a message every 5 s, and a device fails the run after 10 s without one, so it is unknown whether the message
was late or lost. One run of 24,000 devices at `--concurrency 500` passed.

Six later runs, alternating 107f1bf6 and c70613fc, failed once, on the later commit and at device 43,229. So the gate's wait for the accept queue, which lies between the two, is no fix.
The five others admitted 2,460 to 3,014 devices a second.

**Cause.** Not traced. The devices share 28 cores with the relays, the ledger and the publisher. At 4 to 7 ms of CPU for each device and the 3,900 joins a second of the
smaller run, they alone need 16 to 27, so [overload](fixed/goodput-falls-under-overload.md) is a candidate. The benchmark ignores the errors of `Publish`, so a stalled publisher has the same symptom.

**Not tried.** Report the subscription's `GetStatus` and the publisher's errors at the failure, or run the devices on another machine.

**Test.** Only the command above, which needs the whole machine. There is no expected failure.
