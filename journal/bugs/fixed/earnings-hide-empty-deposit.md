# `relay earnings` gave no reason when a stream's deposit was empty

Status: fixed

Found by an independent test of the books.

**How it showed.** A relay's pay fell from 1,100 to 100 with no reason, and the empty stream was missing from its stream count.

**Cause.** A charge left out the relays whose share was 0, and earnings count underfunded streams from those lists.

**Fix.** Under rules 3 a charge names those relays in `unpaid_relay_ids`. Settlements of earlier rules do not say who they were.

**Failed attempt.** Listing them in `relay_ids` with an amount of 0 broke two checkers that expect a payment for each listed relay,
as a user's program may.

**Cost.** One field in a charge.

**Tests.** `TestEarningsExplainAnEmptyDeposit`, `TestChargeListsTheRelaysThatAnEmptyDepositDidNotPay`.
