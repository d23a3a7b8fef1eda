# `relay replace-key` finds no relay if the configured node key is the new one

Status: fixed

Found by: independent test of the operator's tools, as a lead.

**How it showed.** The guide's steps exit with 4 when one configuration file names both the node key and the owner key.

**Cause.** The node key selects the relay, and the guide replaces its file first.

**Fix.** A configured node key that is the proof's and has no relay yet selects nothing, so the owner's only relay is used.

**Cost.** One more query.

**Test.** [`TestRelayChangesItsKeyStakeAndCapacity`](../../../internal/cli/changes_test.go).
