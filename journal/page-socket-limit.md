# A page at Chromium's limit of 255 WebSockets

**Problem.** A page has one WebSocket for each subscription and relay. With 240 subscriptions and one of five relays frozen, 38 subscriptions
were still `unreachable` after 56 s, beside four healthy relays. Chromium queues a further socket without an error, so the library blamed a relay.

**Cause.** The library did close its sockets to the frozen relay, but Chromium 156 waits for the closing handshake. The time until it closes the TCP
connection, against a server that accepts the upgrade and then answers nothing:

| Action | Socket freed after |
|---|---|
| `close()` | 60 s |
| Removing the `iframe` that created it | 0.1 s |
| Terminating the worker that created it | 0.1 s |

| Option | Verdict |
|---|---|
| Refuse subscriptions above 127 | Always leaves room, and halves what a page can have |
| Many subscriptions on one socket | Removes the limit, but a relay could then tell pages from auditors, whose sockets have one subscription |
| A worker for each relay | Needs a `worker-src` policy, and copies every message between threads |
| An `iframe` for each socket | 240 documents |
| An `iframe` for each relay URL, beyond the first 32 sockets (chosen) | All 240 subscriptions receive again 12 s after the freeze, in one run |

**Choice.** Subscriptions reserve at most 240 sockets, and `open` refuses more. At the limit, a frame with closing sockets and no open one is removed.
Small pages get no frame, because a library that changes the document is a surprise.

**Wrong guess.** Chromium's source was remembered to wait 20 s, which closing sockets early would have fitted into a failover.

**Limits.** The first 32 sockets still take 60 s, so a failover can wait that long if over 15 of them lead to the frozen relay. The count
ignores the page's other sockets and other tabs. A worker has no document, and so only the refusal. Only Chromium was measured.

**Test.** `TestBrowserAtItsSocketLimitFailsOverBehindOneProxyAndRefusesMore` in test/datapath.
