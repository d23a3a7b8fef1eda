# One pause of a relay slows its subscribers' later failover

Status: fixed

Found by an independent check of the documented promises.

**How it showed:** after a pause of 4 s, a later freeze of the same relay stalled its subscriber for 3.5 s, not 0.75 s.

**Cause:** a link added the duration of its handshake to its response timeout for life, and the redial during the pause lasted as long as the pause.

**Fix:** after a handshake of over 0.5 s a link sends one `Ping`, and lowers that addition to three times its round trip. Auditors send it too;
otherwise a relay could recognize them by delaying a handshake.

**Rejected:** estimating the round trip from the frames' delay. The clock offset of a grant hides about one one-way delay.

**Cost:** one `Ping` for each slow handshake.

**Test:** the scenario `earlier_pause_does_not_delay_failover` in internal/subscribercore, which the browser core replays.
