# An accused honest relay whose streams close gets no others, and its case and held pay stay as they are

Status: open

Found by an independent check of the promises.

**Promise.** A partition costs an honest relay at most its pay for that time. Every active, present relay is due an equal share
of the pay, and a waiting case expires after `3 T`.

**How it showed.** Eight relays served eight streams, with `T` = 20 s. Relay 1's port was blocked for under an epoch, until the
sentinel accused it, and the sponsor then closed the streams that relay 1 was on. Six epochs later the relay was active and
present, with no stream and no income, while each other relay had two or three. Its case still waited, and none of its held
pay had been released. It repeated in two of two runs. Without the partition, rebalancing gave it two streams. The operator
can only leave; otherwise this lasts until a draw for a vacant position happens to select the relay.

**Cause.** Two rules wait for each other. `requestPanel` (internal/ledger/court/admission.go) orders no panel for a relay without
streams, and `expireIfObsolete` (continuation.go) requeues such a case without limit. `hasAudit`
(internal/ledger/state/court_rules2.go) is true for a waiting supported case, so `rebalancePay` and `movePosition`
(assignment_rebalance.go) give that relay no position. `holdsAllPay` meanwhile also keeps any reduced stake.

**Script.** [accused-relay-never-gets-streams.sh](../../test/reproductions/core/accused-relay-never-gets-streams.sh)
