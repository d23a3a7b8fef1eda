# Absent relays raise the limit of automatic maintenance

Status: fixed

**Found by** a tester of the ledger, by reading the code.

**Symptom.** With five running relays and ten that had never run, two could be in automatic maintenance at once.

**Cause.** The limit was a tenth of the active relays, absent ones included.

**Fix.** Under rules 5 it is a tenth of those that can take a position.

**Cost.** Fewer relays can enter it during an outage.

**Test.** `TestAbsentRelaysDoNotRaiseTheLimitOfAutomaticMaintenance` in internal/ledger/state.
