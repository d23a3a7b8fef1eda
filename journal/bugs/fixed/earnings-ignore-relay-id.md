# `relay earnings --owner` ignores `--relay-id`

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** With both flags the command listed every relay of the owner.

**Cause.** `listRelays` (internal/cli/relay_earnings.go) consults the relay's selector only without `--owner`.

**Fix.** The combination exits with 2. `--node-key` and `--owner-key`, which a relay's configuration file sets for every command, still yield to `--owner`.

**Test.** `TestEarningsRefuseAnOwnerWithARelayID` in internal/cli.
