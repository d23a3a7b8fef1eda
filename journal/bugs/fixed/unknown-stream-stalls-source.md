# Messages for an unknown stream stalled a durable source for minutes

Status: fixed

Found by a tester of the gateway. With 1,000 such messages a second, another stream was over 110 s late.

**Cause.** A listing was taken to cover only the messages that JetStream had at one delivery, so each live message cost a listing.

**Fix.** A listing covers every message that arrived before it began, and at most five begin in a second. The delay was 0.1 s. A stream that is closed
while its messages wait for confirmation no longer ends the gateway: they are terminated as uncertain.

**Cost.** During a ledger outage 16,384 such messages still pause the source; the gateway is then not ready.

**Test.** `TestOneListingAnswersEveryEarlierMessage`, `TestInputHistory/ClosedStream`.
