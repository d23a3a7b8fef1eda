# Streams stall on the minority side of a one-way partition that still delivers the ledger's watch

Status: fixed

**Found by** the scenario `honest-partitions`.

**Symptom.** In the simulator, with 30 relays and a partition of 75 s, the delivery p99 is 52 s if only the minority's packets are lost, and
0.6 s if both directions are. No message is lost.

**Cause.** The ledger substitutes the relays whose keepalives it misses. The simulator goes on delivering its watch, so those relays end
their subscriptions, and publishers move to substitutes that they cannot reach.

Real TCP stops without acknowledgements. When nftables dropped only the minority's packets for 60 s, the ledger substituted all five relays of
a stream, and none of 245 lines took over 0.1 s.

A node already closed the connection of a client that answered no ping, but after a fixed 75 s. A substitution takes `T/4` plus the grace: 183 s by
default, and 16 s with the scenario's epoch of 40 s.

**Fix.** Both ping times scale with the epoch, so the watch ends before the substitution for every epoch from 8 s. The minority side then keeps its
routes, as in a two-way partition. The simulator is unchanged, and the p99 is 0.3 s.

**Rejected options.** Relays, publishers and subscribers could go on using a former route, which needs a second mode in each. A view could hold back
updates while its own queries fail, but would then delay closures and key changes whenever the ledger is overloaded.

**Cost.** None with the default epoch. With a shorter one, a node pings a silent client after `T/10`, and one that is paused for the grace must reconnect.

**Test.** internal/view/one_way_partition_test.go.
