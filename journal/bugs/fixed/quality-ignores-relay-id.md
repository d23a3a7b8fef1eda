# `relay quality --all` ignores `--relay-id`

Status: fixed

**Found by** an independent test of the fix of [earnings-ignore-relay-id](earnings-ignore-relay-id.md), on real processes.

**Symptom.** With both flags the command lists every relay and exits with 0, also for an unknown ID.

**Cause** (read). `buildRequests` (internal/cli/relay_quality.go) consults the relay's selector only without `--all`.

**Fix.** The combination exits with 2.

**Test.** `TestQualityRefusesAllWithARelayID` in internal/cli. The reproduction passed on real processes.
