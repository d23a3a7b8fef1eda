# While a stream's home issuer is down, the books count none of its subscribers or deliveries

Status: fixed

**Found by** an independent test of the issuers and pay.

**Promise.** Any issuer serves any stream, and the ledger adds up their audiences (docs/sponsor.md). Unconfirmed figures are the last ones of an issuer that has stopped (docs/books.md).

**Symptom.** One of two issuers is down. The other serves and reports all 100 subscribers, and `stream show` lists them by position. `status` has `subscriber_count` 0 and
`deliveries_per_epoch` 0, the stream's health is `no_issuer`, and each epoch is settled with 0 deliveries in place of about 100,000.

**Cause** (read). `getConfirmationTimesMs` (internal/ledger/state/traffic.go) reads only the home issuer's heartbeat, not those of `issuer_audiences`. `collectDemands` uses it too, so
such an audience excuses no overload of a relay.

**Fix.** Any issuer with a report confirms the audience. A stopped home issuer's count is a lower bound only until its leases have ended, since it would
otherwise stay confirmed for good. On real processes `status` then counted all 100.

**Cost.** Subscribers that leave meanwhile count until then, as killed ones do. A stream that another issuer serves is not reported as `no_issuer`.

**Test.** `TestAnotherIssuerConfirmsTheAudienceOfAStoppedHomeIssuer` in internal/ledger/state.
