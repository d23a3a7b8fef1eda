# A dead relay was paid in full while the ledger elected leaders

Status: fixed

Found by reading the presence rules, and reproduced by an independent history checker.

**How it showed.** A relay was dead for 12.6 s, twice the grace, while the leader was restarted five times. It earned as much as the
running relays.

**Cause.** Each election restarts the grace, so the relay never became absent. Its pay clock had stopped, but its next keepalive
restarted the clock from where it stood.

**Fix.** Under rules 3, a keepalive after more than a grace of sealed rounds, and of time since the last outage, costs what an
absence would have.

**Wrong guess.** Charging only relays whose clock had stopped misses one election just before the grace ends, which nearly doubles
the paid silence. Charging all of them takes the pay of every relay that reconnects after an outage.

**Cost.** A running relay whose keepalives are all lost for a grace of sealed rounds loses that pay, as it does without elections.

**Tests.** `TestElectionsKeepNoDeadRelayPaidUntilItsReturn`, `TestSilenceWithinTheGraceIsPaidDespiteElections`.
