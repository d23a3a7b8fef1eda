# A move to another address ejected a relay that served throughout

Status: fixed

**Found by** a tester of the relay operator's tools. After one outage, a relay moved while its follow-up jury sampled it, and was ejected 13 s later.

**Cause.** Jurors dialed the address of their copy of the target. They fetched a newer copy before they counted a failure, but compared only its streams.

**Fix.** Once a control has shown an outage, the sample reads the endpoint from the ledger, and confirms the outage there. If the ledger has not answered by
then, the failure counts only if the next copy has the same endpoint. [The options](../../current-observations.md#a-move).

**Cost.** One ledger query for each outage of a sample. A relay that moves twice within an epoch, and leaves accepted connections silent at its former address, is held to those.

**Wrong guess.** Discarding each failure at another endpoint. A dropper then escapes by alternating between two addresses.

**Tests.** `TestFormerAddressCausesNoMiss`, `TestDropperGainsNothingByRotatingItsAddress`.
