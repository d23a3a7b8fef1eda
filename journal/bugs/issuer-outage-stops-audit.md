# While a sponsor's issuers are down, a dropper is neither sampled nor unpaid

Status: open

Known issue (Droppers): While all of a sponsor's issuers are down, nobody can sample its streams, and a dropper is paid in full.

**Found by.** A tester of the ledger and the court, at 03eb5fd5. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** medium. Subscriptions outlast the issuers by up to 24 h, and nothing polices their relays meanwhile.
- **Promise:** B3, B16, J8, A8. The threat model assumes no running issuer, and simulator.md excuses the time without one only where there is no sentinel.
- **Trigger:** the only issuer is killed, and a relay starts to skip 20% of its batches. The sentinel, a separate daemon with the service key, the publisher and 380 subscriptions keep running.
- **Expected:** an ejection within three epochs.
- **Got:** after four epochs there is no case, and the relay was paid in full. The sentinel is ready, and logs no warning.
  In one run of another script the issuer stopped just after a sentinel's record of skips. Three juries abstained, and the case expired after 0.6 `T`; only a new record ejected the relay.
- **Cause:** every sample needs a ticket from an issuer, also that of a sentinel in a daemon of its own (internal/audit/auditnode/ticket_source.go:130). A juror without a sample abstains on a record (juror_record.go:45).
  The audience report also expires after `0.375 T + 5 s`, and unconfirmed deliveries earn no budget (read).
- **Runs:** 3 of 3.
- **Control:** with the issuer running, the relay is ejected after 0.6 epochs.
- **Proposed, untested:** let a sentinel sign its own tickets, and keep a case with a record open while no juror gets one. Otherwise state the assumption, and warn in `status`.

**Tried.** Nothing yet.

**Test.** `outages/issuer-outage-stops-audit` in test/reproductions, an expected failure.
