# An entry that is slow to replicate

## Problem

`TestCommandSizeLimit` failed on a busy machine: an 8 MiB command was not acknowledged in 30 s. One core shared with ten
busy loops reproduced it twice in two runs under the race detector. The log showed two causes:

- Heartbeats share a connection with entries. The followers gave up on the leader, or it on them, while the entry was
  still arriving. The next leader lacked the entry, so the proposer sent it again. The run reached term 10.
- The 5 s request timeout failed a command whose replication continued, and the caller's retry was as slow.

A slow link does the same, and any signer can send a transaction of 512 KiB.

## Options

| Option | Result |
|---|---|
| A lower size limit, or longer timeouts | Moves the threshold, and longer timeouts slow every failover. Not built |
| A second connection for heartbeats | The first release accepts one, and each heartbeat response makes a probing leader resend the entry. Not built |
| Split a command over entries | Changes the log's format. Not built |
| **Count arriving bytes as contact, and fail a sent batch only when the leader is lost** | Chosen |

Under the same load the unchanged test then passed in 16.9, 28.7 and 19.3 s, start and shutdown included. A follower that
hears its leader but cannot reach it now holds its batch until that heals, so `Submit` has a timeout of its own.
