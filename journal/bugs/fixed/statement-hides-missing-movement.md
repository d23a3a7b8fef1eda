# A statement reconciles even when a movement is missing

Status: fixed

Found by: review of the statements' design.

**How it showed.** By reading. The fee that a repeated request left unrecorded shifted every past opening amount instead of
showing.

**Cause.** The opening amount was the present holding less all later movements.

**Fix.** Amounts are the genesis plus the movements, and a line `unexplained` gives any difference to the present holding.

**Rejected and failed attempts.** A network that began under rules 1 recorded no holdings at the activation of rules 2, so its
amounts are still counted back. Reading them would take a replay of its rules 1 history in every node's archive; that was not
tried.

**Cost.** None.

**Test.** [`TestStatementShowsAMissingMovement`](../../../internal/ledger/archive/small_record_test.go).
