# A sponsor's false record takes half of the stake of a relay that delivers over 99%

Status: fixed

Found by an independent check of the promises.

**Promise.** A sponsor's false record ejects a relay, but takes no stake. A relay may lose 1% of its deliveries.

**How it showed.** Relays lost 0.8% to 0.9% of their batches at random, and the sponsor's service key filed an invented record
against each. All jurors were honest. In networks of 12 and 20 relays, 5 of 28 such records ended in `ejected_and_slashed`, which took 50,000 of
a stake of 100,000. In the others, 1 to 10 seats observed loss, of the 11 that slash. Against relays without loss no seat
did. Jurors with several seats sample more, so the rate should be lower in a large pool, and higher with colluders.

**Cause.** `confirmRecord` and `submitBallot` (internal/audit/juror.go) set `observed_loss` after one failed sample, with no
test against the allowed loss. A seat's budget of 60 messages finds a loss of 0.9% about one time in three. `selectEjection`
(internal/ledger/court/verdict.go) takes 11 such seats as first-hand proof of dropping.

**Fix.** A seat on a record observes loss only if a relay that spends its whole allowance at random on the sampled stream would
show as many skips with a probability of at most 1/250.

**Cost.** A dropper near 10% that is ejected on a record is now rarely slashed; it still loses its held pay and bond. The seats
sample within the same `T/120`, so a false record that meets an honest relay's one burst of skips can still slash it. Ruling
that out takes a full proof from each seat, which costs about twenty times as much.

**Test.** `TestAllowedLossIsNoGroundForASlash` in internal/audit.
