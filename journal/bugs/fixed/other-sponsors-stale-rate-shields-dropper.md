# The last rate of another sponsor's finished publisher shields a dropper

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that drops at least 10% of its traffic is ejected within three epochs.

**Symptom.** The publisher of a second sponsor's stream sent 36,000 messages and exited, and its subscribers stayed. Two epochs later a relay
began to drop 20% of the first sponsor's stream, which was all of its traffic. It failed 269 of 370 samples in four epochs, and had no case and
no deduction. It stayed in three of three runs. If that publisher never ran, it was ejected after 9 s and 44 s.

**Cause.** The fix of [stopped-publisher-shields-dropper](stopped-publisher-shields-dropper.md) needs a sample of the stopped stream.
`planTarget` (internal/audit/suspect.go) adds every sponsor's streams to the allowance, but a sentinel samples only its own sponsor's, so it
never refutes another's expired rate. Peers, which could, forward their reports to the sentinel and do not sample.

**Fix.** Under rules 3 the stream's own sentinel tells the ledger that the publisher has stopped. Audit targets then show a rate of 0,
until the publisher confirms its rate. The ledger keeps the rate, because a publisher that returns with the same one sends only a heartbeat.
The script of the find ejected the dropper after 15 s.

**Cost.** The stopped stream's sponsor must run a sentinel; otherwise its rate still counts for other sponsors. A publisher that resumes
without the ledger adds nothing to a relay's allowance until it reports, as after its first start.

**Test.** `TestSentinelReportsOnlyAStoppedPublisherToTheLedger` in internal/audit, and `TestSponsorReportsAStoppedPublisherToEveryAuditor`
in internal/ledger/state.
