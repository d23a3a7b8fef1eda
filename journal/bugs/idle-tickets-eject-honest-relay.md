# Idle tickets get an honest relay ejected whose allowed loss is on small streams

Status: open

Known issue (Honest relays): Many idle tickets can get a relay ejected whose allowed 1% of loss is all on small streams. † A relay that keeps to 1% on each stream is safe.

**Found by.** A review that devised adversaries from the documentation; see
[unlisted-adversaries](../unlisted-adversaries.md).

**Symptom.** Three in ten of 100 relays lose 1% of their real deliveries, all on streams with ten subscribers. Billed
accounts take tickets at every position of the honest relays, and never subscribe. In four seeds, 5 to 11 honest relays
were ejected with half as many such accounts as real ones, 0 to 3 with 15%, and none without them. With the [sequential search](../sequential-search.md) the sentinel spreads its budget
over so many such relays that it completes no proof, so the test has one in ten.

**Cause.** The audit weighs a stream by its tickets, so the lossy streams become far more than 1% of the weight.

**No fix is possible that keeps the promise to eject.** Take one relay that fails every subscription of its small streams, and the
same accounts in two runs. In the first they never dial it, and report loss. In the second they dial it, and it fails them. The runs
differ only in packets between that relay and those accounts, and neither side's word is trusted, so every rule ejects equally
often in both. In the second the relay drops over 10% of its traffic. [free-accounts](../free-accounts.md) has the cases.

A rule for each stream is safe only in this form: eject when *every* stream loses over 1%, because the accounts of all failing
streams could be idle. A dropper then serves its smallest stream, and forwards nothing else. What does hold is that a relay which
loses at most 1% on each stream is safe from any number of accounts. The relays of this test fail whole streams, and so fail over 1% of
the samples.

**Independent check.** The argument of free-accounts holds, by reading. Its accounts read from their backups and report loss, while those of
the test never subscribe. A rule that counts a ticket only once some relay has seen it could therefore pass the test, and would not fix the
bug.

**Test.** `TestOpenBugs/idle-tickets-eject-honest-relay` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.
