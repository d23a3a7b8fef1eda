# Receipts burn an honest relay's pay for time after its position moved

Status: fixed

**Found by** an independent test of verdicts and pay.

**How it showed.** Billed subscribers could not reach the issuer for 22 s while the ledger moved positions. They counted
their former primaries' correct refusals as outages, and 15,984 was burned from five healthy relays.

**Cause.** A removal excused one presence grace, although a subscriber without a new grant keeps its old primary for any
time.

**Fix.** A lease records since when its grants name the present primary. A removal excuses an outage until then, and for at
least the part of the receipt's duration that exceeds the time for which the relay held the position.

**Wrong guesses and rejected options.** Excusing all time after the removal lets a dropper cancel an earlier outage by
leaving, because a receipt does not say when its outage was. The duration alone misses a subscription that started within the
epoch.

**Cost.** A relay that was really out before its removal keeps that pay as far as its subscribers were cut off from the
issuer afterwards.

**Test.** `TestOutageAfterARemovalClaimsNothing` in internal/issuer.
