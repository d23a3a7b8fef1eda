# A relay that nobody can reach is paid without end once it gives notice

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that forwards nothing does not keep collecting its share. A leaving relay can withdraw its stake, and no notice waits
without limit for service that cannot come.

**Symptom.** The relay of [unroutable-relay-is-paid](unroutable-relay-is-paid.md) was suspended, and its owner ran `relay leave`. It got its
streams back at once. Eight epochs later it still held them, in a notice that had not ended, and had kept 52% to 74% of its pay. Jury
after jury gave the verdict `unpaid`. No publisher or subscriber ever reached it. That repeated in five of six runs; in the other, with less traffic,
the next case expired and the notice ended. Where the others had a route and were refused, the relay was ejected and kept nothing.

**Cause.** `startNotice` (internal/ledger/state/court_rules2.go) lifts the suspension, and `recordDowntime` suspends no unbonding relay. Each
verdict renews the notice through `RequiresService`. That used to end in an ejection, but jurors without a route report a shared outage, which
never ejects. The sentinel withholds nothing either, so only the part of the time that juries prove is deducted.

**Fix.** Under rules 3 a verdict in which most seats have no route ends the notice of a relay that sends keepalives, as it suspends any other.
A partition ends no notice.

**What remains.** A relay that a panel has seen drop must still become reachable before it can leave, and its pay stays held until then.

**Test.** `TestUnroutableRelayCanLeave` and `TestMissingRouteEndsNoNoticeOfAConfirmedDropper` in internal/ledger/state.
