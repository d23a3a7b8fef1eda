# A relay that leaves a stream just after a ledger outage loses the outage's last part

Status: fixed

**Found by.** An independent test of the ledger, its pay and the operator's tools.

**Promise.** Time in which the ledger was down is paid to the relays that served then and held their positions.

**Symptom.** With `T` = 160 s, a relay served four streams through an outage of 22 s. Its operator ran `relay maintenance start` as the nodes
restarted, so the command applied just after the first seal. Of 24.5 s on each stream, 17.6, 19.4, 21.6 and 23.4 s were paid; a second run gave
the same. When the maintenance began 12 s later, all of the time was paid. The loss is up to `T/20`, 30 s with the default epoch.

**Cause.** A stream's core forgets a relay's feed, and its periods of service, when the relay leaves the route. `serviceMemory`
(publisher/service_report.go) has only what the last tick read. The fix of [closed-stream-outage-unpaid](closed-stream-outage-unpaid.md) keeps a removed stream's
evidence up to that moment, but not a removed relay's. Commands that wait for the first seal make this order likely.

**Fix.** Before a stream applies a route, it copies the periods of the relays that leave.

**Cost.** A stream keeps up to 64 such periods.

**Test.** `TestServiceOfARelayOutlastsItsPosition` in publisher.
