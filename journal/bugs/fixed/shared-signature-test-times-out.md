# The test of shared signatures times out on a machine that is short of CPU

Status: fixed

**Found by** one failure of `TestConcurrentSubmissionsShareASignatureWhereTheRulesAllowIt` on a loaded machine.

**Cause.** The test asked for about 500 inclusion proofs, one after another, inside the callback of `verifier.Verify`. Each query had its own timeout of 60 s,
but together they also had to fit that of `Verify`. They take 0.5 s on an idle machine. With 28 copies of the test on one core, at least 25 failed there. The ledger had not stalled.

One of those runs also got no rejection code for the unknown signer. After an attempt has timed out, the client rightly reports an unrecorded
refusal as `ErrOutcomeUnknown`. The test did not print the error, so this cause was read from the code.

**Fix.** The same queries follow `Verify`. The unknown signer submits again until the outcome is known, and must still be refused as unauthorized.
