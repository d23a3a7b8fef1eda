# Three tests race with a tick or a relay

Status: fixed

**Found by** a run of the whole suite on a loaded machine.

**`TestIssuerWithoutTheLedgerPassesTicketEventsAndReceiptsToOneThatHasIt`** failed about one run in 40. The [set-up's own subscription](ledger-stall-fails-browser-tests.md) took a ticket from an issuer.
If a tick reported it just before the test restarted the issuers, the new counter inherited it, and the count never fell to 0. The set-up now signs that ticket itself.
My first two guesses were a release that precedes the inheritance, and a renewal that moves the slot; a trace of the counter showed a count before any grant.

**`TestServiceOfARelayOutlastsItsPosition`** read the periods of service that a tick takes too. Its epoch is now so long that no tick comes first.

**`TestBacklogOfOneStreamIsBoundedAndDelaysNoOther`** could read 2,000 events of its backlog before the other stream's message had left its relay. It now reads them 10 ms apart.

No assertion has changed.
