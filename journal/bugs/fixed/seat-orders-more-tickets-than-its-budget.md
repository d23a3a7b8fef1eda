# A seat spends its budget on one request for tickets, and then abstains

Status: fixed

**Found by** the trials, once they ran the issuer's planner. The imitation had refused no ticket.

**Symptom.** In `droppers-without-sentinel`, 5 of 27 relays that forwarded nothing were not ejected within three epochs (48 seeds), against 0 of 22 with the imitation. Up to 7 of 21 seats did not vote.

**Cause.** A seat ordered 24 tickets at once. The issuer charges 3 messages for each, so a seat with a budget of 48 got 16, and none for its other samplers.

**Wrong guess.** That the price was too high for a failed dial, which costs 2 messages. At that price 4 of 27 still stayed.

**Fix.** A request ends once its tickets' prices reach a third of the seat's balance. Then 0 of 27 stayed.

**Test.** `TestRelayThatForwardsNothingIsEjectedWithoutASentinel` in internal/sim/trials.
