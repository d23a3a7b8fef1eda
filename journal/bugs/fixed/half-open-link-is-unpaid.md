# A reboot during a ledger outage costs a relay more than its downtime

Status: fixed

**Found by** an independent test of a relay's paid and unpaid time.

**Promise.** A restart costs an honest relay at most its pay for that time (P8).

**Symptom.** While the ledger is down, relays' hosts stop without closing their connections. Those that are down for 3.7 s and 4.5 s each lose the pay for 6 s, and
those down for longer up to 1 s too much. If the hosts refuse connections instead, the excess is under 0.1 s. Commit a889453 has the fault too.

**Cause** (read). The publisher keeps the half-open connection until `ProgressTimeout`, or until a retransmission gets a reset.
[The credit for a redial](publisher-redial-is-unpaid.md) covers only the backoff after that, and neither this wait nor one in a dial.

**Fix.** The next period starts at the publisher's last transmission that failed (`Redial` in internal/publishercore). TCP doubles its intervals, so on a silent connection that is
in the second half of the silence. A dial makes an attempt every second. A repeated `Attach` on the same connection had the same mistake, and gets the same credit.

**Rejected option.** The relay could state its uptime in the `Ack`. That does not date the end of a partition.

**Cost.** A relay can be paid for about 3.5 s before its return, in place of 2.5 s.

**Test.** `TestRebootCostsAtMostItsDowntime` and `TestServiceAfterARepeatedAttachIncludesTheRetransmissionWait` in internal/publishercore.
