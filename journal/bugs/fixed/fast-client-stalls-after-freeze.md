# A client of over 20,000 messages a second stalls after a relay freezes

Status: not reproduced

**Found by** an estimate in [failover-stall](../failover-stall.md): the backlog would exceed the client's signature cache.

**Attempt.** `bench-failover --faults freeze --runs 2 --streams 20 --subscribers 100 --rate 150000 --library-cores 4` gives one client 30,000
distinct messages a second. The longest stall was 0.8 s in both runs, and no message was lost. A signature now covers a batch, and each stream
has its own cache.
