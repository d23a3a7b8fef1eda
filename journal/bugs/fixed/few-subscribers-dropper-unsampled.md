# With few subscribers a 20% dropper is hardly sampled

Status: fixed

Found by an independent test of verdicts.

**How it showed.** With 10 subscribers and 5,000 messages/s, a 20% dropper got three complaints and one sample in four epochs.

**Cause.** Suspicion set a rate in messages, and one sample of that stream costs hundreds. Three reports paid for a fraction of one.

**Fix.** The rate grows with the cost of the relay's samples, within the same budget. While the budget is nearly full, each new
suspect also gets one sample at once. Weighing a report by its share of the deliveries was rejected, because liars could then
spend the whole budget.

**Cost.** A false report about a fast stream costs more messages.

**Test.** `TestOneReportConvictsADropperOfAFastStream` in internal/audit.
