# With epochs of 5 s, juries acquit a dead relay

Status: open

Found by an independent test of the operator's tools.

**Promise:** a genesis may have epochs of 1 s to 24 h. A relay that is down for longer than the excused time is ejected, and
`case explain` says what the jurors found.

**How it showed:** in a network of `genesis create --epoch 5s`, one of eight relays was killed. Each juror that voted had
failed 22 of 22 handshakes, and voted `innocent`. The verdict was `acquitted`, explained as "A majority of seats reached the
relay". After 14 epochs the third case was open.

**Cause (read):** the excused outage and restart together last `1.3 T + 10 s`. For epochs below about 5.9 s that exceeds their
cycle of `3 T`, so `IsExcused` (internal/ledger/court/excuse.go) excuses any downtime. It also discards a single period that
is longer than `3 T`, at any epoch length. A seat without a survey budget waits for unexcused downtime, so `needsSurvey` stays
set, and `decideVote` (internal/audit/juror.go) falls through to `innocent` although it never reached the accused.

**Script:** `test/reproductions/tools/short-epoch-acquits-dead-relay.sh`. `CONTROL=1` uses epochs of 10 s, and the relay is ejected.
