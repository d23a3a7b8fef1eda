# Peers never flag a dropper of a stream with 1,000 messages/s

Status: fixed

Found by an independent test of the court.

**How it showed.** Without a sentinel, a relay dropped 30% of such a stream for over three epochs without a case.

**Cause.** Checks and seats had fixed budgets in messages. Above about 630 messages/s a check could not afford one sample,
and a screening seat little more.

**Fix.** A check grows with the cost of the accused's samples, and under rules 3 so does a seat, as far as the bucket allows. The
window on a stream above 200 messages/s is now a round trip instead of 20 ms, because the messages in flight at the close were
most of a sample's cost. Auditors order fewer tickets at once there, since the issuer charges for those that expire unused.

**Cost.** A case on a fast stream takes more of the bucket. At 1,000 messages/s a jury asks for seven times as many messages,
so a network near the stated minimum of deliveries can prove a high loss, but not always a tenth.

**Later.** The reproduction failed once more, after the flag. See [jurors' unspent budgets](jurors-abstain-with-unspent-budget.md), and the open
[limit of a jury's budget](../jury-cannot-afford-fast-stream.md).

**Tests.** `TestPeerFlagsADropperOfAFastStream` in internal/audit, and `TestSeatsCanAffordSamplesOfTheAccused` in
internal/ledger/court.
