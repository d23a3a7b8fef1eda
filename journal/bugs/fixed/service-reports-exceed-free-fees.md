# One relay's many periods of service use up the publisher's free fee units, and the others go unpaid

Status: fixed

**Found by** a review of the fix of [reconnections-erase-service](reconnections-erase-service.md).

**Promise.** A relay that serves during a ledger outage is paid for that time, and honest publishers need no balance.

**Symptom.** On real processes, a publisher restarts during an outage with a prepared service file in which one relay has 4,096 periods. All five relays then serve for 30 s,
and none is paid for that.

**Cause.** A publisher of one stream has 288 free units an epoch, enough for about 3,000 periods. It sent them oldest first, and began again after a refusal. It also repeated all of them at
each tick at which one had changed, for which a millisecond in the conversion to network time suffices.

**Fix.** It remembers how far the ledger has acknowledged each position, and sends one period of every position before the next of any (`serviceProgress`, publisher/service_report.go).
All five relays were then paid.

**Limit.** Each outage's reports have at least two epochs' free units. Beyond about 6,000 periods on a publisher's only stream, the positions with the most lose their latest, unless its key has a balance.
A new outage repeats the reports of the recent ones.

**Tests.** `TestManyPeriodsOfServiceFitTheFreeFeeUnits` and `TestServiceIsReportedAgainAfterANewOutage` in publisher.
