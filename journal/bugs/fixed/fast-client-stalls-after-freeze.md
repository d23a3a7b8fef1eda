# A client of over 20,000 messages a second stalls after a relay freezes

Status: fixed

**Found by** an estimate in [failover-stall](../../failover-stall.md): the backlog would exceed the client's signature cache.

**Attempt.** `bench-failover --faults freeze --runs 2 --streams 20 --subscribers 100 --rate 150000 --library-cores 4` gives one client 30,000
distinct messages a second. The longest stall was 0.8 s in both runs, and no message was lost. A signature now covers a batch, and each stream
has its own cache.

**Second attempt.** The same command, two runs each, on a busy host. No message was lost.

| Flags | Distinct messages a second | Longest stall |
|---|---|---|
| `--streams 1 --subscribers 5 --rate 150000` | 30,000 in one stream | 0.75 s; in the other run no subscriber had the frozen relay |
| `--streams 20 --subscribers 20 --rate 60000` | 60,000 | 0.77 s and 0.80 s |

**Closed** without a change: the estimate assumed a signature for each message and one cache, and the batch signatures removed both premises.
