# A handshake of over 500 ms ends a juror's watch, so a silent relay stays

Status: fixed

**Found by.** The reproduction of [quiet-relay-forwards-nothing](quiet-relay-forwards-nothing.md), which failed three of four runs on a loaded machine.

**Promise.** A relay that loses at least 10%, by any cause, is ejected within three epochs.

**Symptom.** Two of three silent relays stayed, although the sentinel had accused them within 34 s. In that run 169 watches ended 0.5 to 1.7 s after their dial, and their
jurors abstained. Load is not needed: a round trip of 170 ms suffices, and a relay can delay its own handshakes.

**Cause.** After a handshake of over 500 ms a link pings, to measure the path. The watch took that Pong for a frame of the relay. Had a partition held the Pong
back, the watch would have taken it for the answer to its final Ping, and so for proof of a silence.

**Wrong guesses.** The sentinel's reserve for failed samples, and the samples that it discards while it waits for a CPU. Neither delayed these accusations.

**Fix.** A watch sends only its final Ping. It does not use the link's timers, so it needs no measurement. Other samples ignore a Pong that shows no loss.

| silent relays ejected within three epochs | before | after |
|---|---|---|
| Virtual time, 200 ms round trips, 40 runs | 0 of 91 | 89 of 91 |
| Audit messages in the worst three epochs of those runs | 0.83% | 0.65% |

On real processes all four relays were then ejected in time in three of three runs, at load averages of 130 to 190 on 32 cores. One had round trips of 200 ms.

**Cost.** None.

**Test.** `TestSlowHandshakeDoesNotEndASilenceWatch` in internal/audit.
