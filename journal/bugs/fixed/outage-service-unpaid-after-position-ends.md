# Service during a ledger outage was unpaid if the position ended before the report

Status: fixed

Found by reading the pay rules.

**How it showed.** A relay served throughout an outage, and then began maintenance, ended its notice or saw its stream closed before the publisher's
report arrived. It got nothing for the outage.

**Cause.** A report counted only for a position's present holder, and a closed stream was refunded at the next settlement. The
publisher, too, forgot the service of a relay or stream that left its routes.

**Fix.** Rules 3 keep [the unreported periods](outage-service-repriced.md) of former holders. A closed stream with such a period keeps
its deposit while publishers may still be reconnecting. The publisher keeps such service as of its last tick.

**What remains.** Time for which no publisher ever reports has no evidence, and stays unpaid ([unobserved-time](../../unobserved-time.md)).

**Cost.** A stream that is closed just after an outage can be refunded one epoch later.

**Tests.** `TestReportedServiceOutlastsItsPosition`, `TestServiceIsPaidWhenTheNoticeEndsBeforeTheReport`,
`TestServiceOutlastsItsRouteUntilTheOutageExpires`.
