# When all of a stream's relays return from maintenance at once, a successor puts back replaced last values

Status: open

Known issue (Lost messages): If all relays of a stream without a publisher return from maintenance at once, within two epochs of its start, the next publisher replaces the last values that their substitutes had confirmed with earlier ones, without a gap.

**Found by.** A tester of the clients, in three of three runs. [A return one by one](fixed/returning-relays-keep-replaced-value.md) keeps the values.

**Promise.** Each subject has its last confirmed value or a later one, or else the successor drops the values with a warning.

**Cause.** The substitutes leave with the only copies. Each returning relay hears from all of its peers, so its refill is complete, and five witnesses show the earlier run's last batch.
The successor then takes the later run for one that confirmed nothing (`isTopProven` in internal/stream/publishercore).

**Tried.** Only the refill at each assignment. Two further rules were rejected by reading. To distrust every batch below the recorded end would bring back
[the loss of all values after one unconfirmed line](fixed/unconfirmed-end-drops-last-values.md), because the end does not state what was confirmed, and a crash records none. To discard a returning relay's log
would lose the values of a fleet that had no substitutes. A fix needs the route to name the relays that have just left, which still retain the batches.

**Test.** `clients/fleet-return-restores-replaced-value` in test/reproductions, an expected failure.
