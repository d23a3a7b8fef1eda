# The history checker rejects the possible gap of a resumption after a restore

Status: fixed

**Found by** a tester of the upgrades, in both runs of `--scenario third_upgrade --seed 502 --networks 1 --faults 20`.

**Symptom.** A subscription resumed after a restore of the ledger, and before its publisher had registered again. It got a possible gap at its start, and another at the registration. `gaps` reported the second. No message was missing.

**Cause.** The first gap is [new and documented](../../../docs/protocol.md). The checker still permitted one for each restore.

**Fix.** It permits one more, only as a resumed subscription's first event, and within the same 40 s.

**Test.** Two planted violations in test/robustness/history/version2_test.go: two gaps at the start, and two after the first delivery.
