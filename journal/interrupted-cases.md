# Cases whose accused cannot be sampled

## Problem
Jurors can sample only a relay that is on its streams, and the relay chooses when it is. Under rules 1 it used
maintenance to be acquitted at the flagger's expense, and a keepalive to replace its jury. The opposite rule hurt honest
relays: any flag kept a leaving relay on duty, and it was ejected for stopping when it had been told that it could.

## Design
A panel that lost sight of the accused can convict but not acquit. Its case closes, the flaggers get their deposits
back, and a successor without flags waits for the relay. Held pay does not age meanwhile, and every exit passes through a
notice on the streams, so staying away releases nothing.

| alternative (reasoned, not built) | why not |
|---|---|
| Keep the case open until the relay returns | It could lock honest flaggers' deposits, and their four case slots, for ever |
| Return the deposits and keep the flags' weight | Colluders would buy panels for nothing by flagging and pausing their own relays |
| Refuse maintenance after any flag | Colluders can keep a flag open against anybody |
| A notice before maintenance | Stopping the process has the same effect, so only honest operators would wait |
| Lengthen a notice once a screening confirms | Colluders with 15% of stake hold 3 of 7 seats in 7% of draws |
| Take lost deposits from held pay | A new relay has none. They come from the stake, and pay restores it |

## What the tests found
`court_property_test.go` applies random maintenance, absence, exits, ledger outages, flags and restores. After 685 runs it
found a relay that left during its jury and was released early, because a ledger outage had used up its notice and not
the jury's period. With that fixed, both properties held in 2,500 runs.

Reading the rules for the same kind of fault found more, each now tested: a record of one sample replaced a jury; a
ledger outage released held pay and completed an unbonding; maintenance released held pay; a waiting flag held back all of
a relay's pay.

## What it costs
A relay whose machine is lost must announce maintenance, and later serve its notice from another, or it is ejected and
forfeits its held pay. A relay that behaves once it is flagged is still acquitted, and its flagger still pays.
One that
drops briefly and starts maintenance before anybody accuses it is not ejected. That pay stays held until it has served
again, and only receipts take it away.

## An accusation during the notice

In a run of `unavailable-relays` with 40 s epochs, a relay stopped forwarding at 64.0 s and left early. The sentinel accused it at 85.0 s, and the case
expired with the notice at 88.5 s; the relay kept 826 for traffic that it never delivered. Only an audit that preceded `LeaveRelay` had lengthened the notice.
A sentinel's accusation now renews it for up to a jury's time. Flags still do not, because colluders can file them at will.

A relay that stalls briefly and enters maintenance before any accusation cannot be told from an honest one that failed, so it is not ejected. Its held pay,
bond and minimum stake stay locked until it serves again, and a sentinel's record still ejects it (`TestMaintenanceBeforeAnyAccusationReleasesNoMoney`).
