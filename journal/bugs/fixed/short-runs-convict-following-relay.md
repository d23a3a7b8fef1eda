# A relay that a periodic `publish` command cannot reach loses over half of its pay

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay whose publisher link is cut takes the stream from its peers, so another party's connectivity does not convict it.

**Symptom.** The publisher's firewall rejected its connections to one relay, which everyone else reached. A `publish` command ran for 1 s every 4 s or 7 s
(`T` = 20 s, deadline 1 s). A jury found the relay down, and it lost 59% and 58% of six epochs' pay. With the same lines through one command it had no case
and lost nothing. With the default deadline, `T` = 100 s and a command every 11 s, it lost 32% without a case.

**Cause.** Between two commands every peer closes the follower's connection with `errNoPublisher` (internal/relay/feed.go). The follower then doubles its
delay up to a silence timeout, which is 47 s by default (`checkFollowerLocked` in internal/relay/follower.go). It fetches the next run only at the following attempt.

**Fix.** A relay whose last frame came from a peer sets `Fetch.awaits_publisher`. The peer then keeps the feed open without a publisher, and sends a
`Status` whenever it gains or loses its own publisher link. A stalled peer does not make the follower current, so followers cannot keep one another
live. Attempts continue and replace stalled peers, which may be cut off too. A peer may resume only once for each signed frame, so it cannot evade
the silence timeout. The relay then lost nothing in six epochs.

**Rejected.** A shorter delay would poll for every idle stream, and still miss a short deadline. Open feeds for all idle streams would cost each relay
three connections for each of them.

**Cost.** A cut-off relay holds up to three idle connections for a stream. Only TCP keepalives and the replacement of stalled peers detect a half-open one.
The first run after the cut still waits for the next attempt, as does a run that none of the followed peers hears. A peer of the second release
ignores the field.

**Tests.** `TestCutOffRelayNeedsNoNewAttemptWhenThePublisherReturnsToItsPeer` and the others in internal/relay/follower_stall_test.go.
