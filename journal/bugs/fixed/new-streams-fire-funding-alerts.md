# Streams that wait for their budget fire the alerts of funding

Status: fixed

**Found by** a tester who followed the manual as a vendor would, with Prometheus and the shipped rules.

**Symptom.** With a budget, and one new stream a minute with a `funding` of 0, the critical `SponsorStreamsUnfunded` and `SponsorRunwayLow` fired after 15 minutes. No relay was unpaid.

**Cause.** The gauges counted any empty deposit. Each stream was empty for less than an epoch, but some stream always was.

**Fix.** Under a budget the daemon leaves out the deposit of a stream that no settlement has charged yet. A longer `for` would not help, because the condition never ends.

**Cost.** With a budget that is used up, a new stream alerts from its first settlement, not from its creation.

**Test.** `TestProblemsAreCountedAndLoggedOnceWithAFixedNumberOfSeries` in internal/daemon/sponsornode.
