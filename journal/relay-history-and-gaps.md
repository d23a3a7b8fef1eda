# Cursors, gaps and packets in the relay

## Slow readers

The audit convicts a relay that states a head without having delivered it, so an honest relay may never skip, and one
frozen reader may not delay the rest.

| Option | Outcome |
|---|---|
| A byte queue for each subscriber | Not built: memory grows with frozen readers times queue size, and backlog, repair and fetch each need code of their own. |
| A cursor into the stream's history | Chosen. Live delivery, backlog, repair, fetch and following are one loop with different bounds. A reader is closed when the history's floor passes it. |

My first version had one connection limit for all roles. Reading it again showed three ways to starve a relay, fixed
in 09e6093: links with a self-made certificate and no stream, a full audience that locks out the publisher, and a
peer's probes that push a subscriber over its frame rate.

## Gaps

Version 1 held live messages for up to 6 s while it asked peers for a gap. Version 2 first declared the gap and went on,
because subscribers repair from a backup. That was wrong in three ways: the relay could never count toward the confirmation of those
messages, it could not repair them, and its subscribers withheld its pay for a loss that began upstream.

| Option | Outcome |
|---|---|
| Subscribers excuse a declared gap | Not built: a dropper would declare all its loss. Only a gap in a feed's backlog is excused. |
| Queue new frames until the gap is filled | Not built: it needs a second buffer, delays acknowledgements, and cannot fill a gap later. |
| Insert into the history; only the feeds at the gap wait, for half a deadline | Chosen. |
| Fetch the whole history at each assignment | Not built: up to three copies of every stream after each restart. The relay fetches only as far back as a subscriber resumes. |

A newly assigned relay in robustness seed 3102 lost 142 of its pay of 185. I first blamed a gap, but the record showed
no restart of the publisher. It showed three replacements of the publisher key, and among the seven subscriptions opened after the last, invalid frames at just
the two of that relay. A relay that returns with a frame of a key that no route has any more shows an unverifiable proof, and the
publisher never attached to it. A test reproduced that, and another showed that two replacements in a row stopped a stream
altogether. Relays now evict such frames.

## Packets for one subscription

On one-core machines behind tunnels, packets ran out before anything else. Counted with `OutSegs` of `/proc/net/snmp`
in an empty network namespace, both directions, mean of 20 (2e2db11):

| After | Subscribe | With a backlog | Repair, with its close |
|---|---|---|---|
| Start | 12 | 13 | 17 |
| `TCP_QUICKACK` off on dialer and listener | 10 | 11 | 15 |
| `Subscribe` in the packet of the client's Finished | 8 | 9 | 13 |
| `MSG_MORE` for the answer to the first frame | 8 | 8 | 9 |

The minimum for a subscription is 7. TLS resumption would save CPU time, but it links an auditor's subscriptions.
