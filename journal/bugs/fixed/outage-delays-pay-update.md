# A ledger outage across an epoch's end delayed updates by a whole epoch

Status: fixed

Found by an independent test of the money paths.

**How it showed.** A sponsor lowered its pay from 10,000 to 100, and the ledger paused for 9 s across the epoch's end. The next epoch
cost 9,665. Reduced stake and a lower capacity also came an epoch later than `relay show` said.

**Cause.** An epoch that ended in unobserved time applied no update, so that reported service would keep its price.

**Fix.** Rules 3 [price that service by its own epoch](outage-service-repriced.md), and apply updates at every epoch's end. The same
condition had also kept a long outage from using up the time in which reduced stake can be slashed. A mostly unobserved epoch now
postpones the due epoch of a lower stake or capacity, as it already did for a relay that leaves, and the relay's record shows that.

**Cost.** A relay whose position an update removes during an outage cannot see that, and is paid only to the epoch's end.

**Tests.** `TestOutageAcrossAnEpochsEndDelaysNoUpdate`, `TestReductionsApplyInTheEpochThatTheRelayShows`,
`TestUnobservedEpochsDoNotCountTowardAReduction`.
