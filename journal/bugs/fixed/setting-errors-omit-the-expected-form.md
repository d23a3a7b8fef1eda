# Errors of settings do not state what is expected

Status: fixed

**Found by** starting each daemon with about 160 typical mistakes in the file and in variables.

**Symptom.** `history_mib = "5"` gave "expects" and nothing more. An unquoted path gave `expected keyword "nan"`, and a negative number a Go type. A port without a host
failed only at the bind, with exit code 1, so systemd restarted it for ever. `STREAMJURY_HISTORY_MIB=0100` was 64. An `audit_source_ip` of another host
was accepted, although no covert subscription could then connect.

**Fix.** The expected form derives from each flag's type and placeholder, and replaces every decoder error on that key's line. Addresses are checked after parsing.

**Test.** `TestEverySettingStatesItsExpectedFormForAMistypedValue` in internal/cli covers each present and future setting.
