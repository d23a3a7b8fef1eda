# A relay that died in a ledger outage delays the refund of a stream that is closed later

Status: fixed

**Found by** an independent test of a relay's paid and unpaid time.

**Promise.** The next settlement refunds a closed stream's deposit (docs/sponsor.md, `stream close --help`).

**Symptom.** One relay dies during a ledger outage of 8 s in epoch 1, and is substituted. The stream is closed in epoch 3. The next two settlements refund nothing, and the third
all 7.8 million. Without the outage, or before commit dafae9c, the first one does.

**Cause** (read). The interval and round after the outage stay in the relay's `ExcusedTime` until it returns, or `expireInterruptedTime` drops them. `settleEpoch` skips
`refundDeposit` for each stream in `findUndecidedStreams`, so time that is worth about 1,250 holds the whole deposit. docs/ledger-rules.md states that rule, and the sponsor's pages do not.

**Fix.** Each settlement refunds all of a closed stream's deposit that no later one can charge (`refundClosedStreams`). The wait for a publisher's report had the same
mistake, and now also keeps only the price of its time. Dropping the undecided time at the closure was not tried, because it would take pay from an honest relay.

**Cost.** A refund can come in several movements, and the stream stays `closing` until the last. Only rules 3 keep anything.

**Test.** `TestClosedStreamKeepsOnlyThePayForUndecidedTime`, `TestClosedStreamKeepsOnlyThePayForUnreportedService` and `TestPartialRefundCausesNoShortfall` in internal/ledger/state.
