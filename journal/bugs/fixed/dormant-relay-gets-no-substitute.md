# A relay that stays dead for three epochs never gets a substitute

Status: fixed

**Found by** a tester of the dashboard, and then a study of the state machine.

**Symptom.** With nine relays on a stream of nine positions, one was killed. After three epochs `status` counted no absent relay, the dashboard said "Healthy", and the relay kept its position although another was free.

**Cause.** `removeDormantMembers` sets `NeverSeen` to take the relay out of the jury pool. That also took it out of `absentRelays`, which substitution, suspension and the status read.

**Fix.** Under rules 5 `absentRelays` holds every active or suspended relay that has run and is absent. The activation adds those that rules 4 left out. The audit pool still counts only the jury pool's absent relays.

**Cost.** A dead relay counts as absent until it returns or leaves, and each round visits it.

**Test.** `TestDormantRelayGetsASubstitute`, and "absent holders get substitutes" of `TestRandomHistoriesKeepThePromisesOfPay`, in internal/ledger/state. Both require the fault under rules 4.
