# A partition that drops packets costs a relay more pay than its length

Status: fixed

**Found by** an independent check of P8 on real processes, with nftables.

**Symptom.** With epochs of 12 s, a partition of 8 s left 12 s unpaid, and one of 14 s left 27 s. The third release lost 6.0 and 11.9 s.

**Cause.** TCP doubles the time between retransmissions, to about 12.6 and 25.4 s after the first loss. Only the HTTP/2 ping, after 40 s, ended such
a connection. A relay now has a connection to every ledger node, so no failover dials a new one, and every keepalive waited for the next retransmission.

**Fix.** `client` sets `TCP_USER_TIMEOUT` on each connection to a node, to the attempt timeout and at least its default of 3 s. The kernel ends
a connection whose data stays unacknowledged for that long, and the next call dials with `OverlapDials`. This covers every kind of call, and the TLS handshake.

**Other options** (not built).

- Close the connection after a call times out with no byte received. A slow node looks the same, so each relay would add a handshake to its load at every timeout.
- Shorten the HTTP/2 ping. Every idle connection would then send pings, and a paused node would lose all its connections.

**Measured.** Unpaid seconds in three runs each, with six relays, on a 32-core machine with a load of 30 to 200:

| Partition | Before | After |
|---|---|---|
| 4 s | 4, 4, 5 | 2, 2, 2 |
| 7 s | 5, 5, 5 | 5, 5, 5 |
| 8 s | 12, 11, 11 | 5, 6, 6 |
| 14 s | 12, 12, 12 | 12, 12, 12 |

These runs did not reproduce the 27 s.

**Limits.** The option is set only on Linux, and only if `Config.Dial` returns a `syscall.Conn`. It does not see loss behind a TCP proxy.

**Tests.** `TestCallLeavesAConnectionThatDropsPackets` in client drops packets with a socket filter, and fails without the fix.
`TestCallsToASilentNodeKeepTheirConnection` counts one dial across several timeouts.
