# `admin activate-rules` reports a rejection, and the rules are activated

Status: open

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** Exit code 3 means that nothing changed but the fee. An activation cannot be undone.

**Symptom.** The node that received the command lost its peers for 3 s. The command exited with 3 and `ledger member 1 does not answer`, and rules 3
came into force moments later, in five of six runs. The second release does the same with rules 2.

**Cause.** The client fails over after 3 s, while the first node keeps the proposal for 5 s. The second node refuses the copy in `findRefusal`
(internal/ledger/node/screening.go), which records nothing, so the first copy still applies. `SubmitSigned` (client/submit.go) reports an unknown outcome for a resent
transaction only if it is refused as expired or unpaid. `CheckGrowth`, an unknown signer and a lifetime that is too long are unrecorded refusals too (read).

**Test.** test/reproductions/tools/refused-activation-is-applied.sh
