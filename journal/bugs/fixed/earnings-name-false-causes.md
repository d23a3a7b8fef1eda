# Earnings named causes that had not occurred

Status: fixed

Found by a tester of the dashboard, on a devnet.

**Symptom.** After an outage of the ledger, a relay had "lost its position" and a stream had "lowered the pay". Back pay was not named. A closure with
maintenance in one epoch read "263 less" for 724. A stop and a maintenance had the same reason, without an amount. A stream whose deposit stayed empty,
or that closed during a maintenance, was not named.

**Cause.** The history held only amounts. A node guessed each cause from ratios, from the stream's present status and from later epochs.

**Fix.** Under rules 5 the settlement [records the causes](../../recorded-causes.md), and each amount is a plain difference.

**Cost.** See there. An epoch that was settled before rules 5 keeps its estimated causes.

**Test.** `TestReasonsAreThoseThatSettlementsRecord` in internal/ledger/archive, and `TestPages` in internal/cli/dashboard for the empty deposit.
