# Streams stall on the minority side of a one-way partition that still delivers the ledger's watch

Status: open

**Found by** the scenario `honest-partitions`.

**Symptom.** In the simulator, with 30 relays and a partition of 75 s, the delivery p99 is 52 s if only the minority's packets are lost, and
0.6 s if both directions are. No message is lost.

**Cause.** The ledger substitutes the relays whose keepalives it misses. The simulator goes on delivering its watch, so those relays end
their subscriptions, and publishers move to substitutes that they cannot reach.

Real TCP stops without acknowledgements. When nftables dropped only the minority's packets for 60 s, the ledger substituted all five relays of
a stream, and none of 245 lines took over 0.1 s.

**No fix was tried.** A publisher would have to confirm with relays that the ledger has replaced, and a standby's run on the new ones could
then miss confirmed messages.

**Test.** `test/reproductions/clients/one-way-partition-stalls-minority.sh`
