# An observation counts only if its premise was current

A tester got honest relays ejected or unpaid in three ways. Each time, a failure was judged by an address, a control or a presence that had since changed. Each obvious fix opens an escape for a dropper.

## A move

| option | result |
|---|---|
| Discard a failure whose endpoint has changed | A dropper alternates between two addresses, and every failure is discarded |
| The same, for one move an epoch | A relay that moves away and back is ejected. One move voids the aged samples of a quarter of an epoch |
| Repeat the sample at the new endpoint | Loss that is independent between subscriptions falls from 10% to 1% |
| Read the endpoint before each sample | A ledger query for every sample, and a move during it still counts |
| Read it when a control has shown an outage, and confirm there | Chosen. The relay has one deadline to serve the same key at its present address, as it had before |

A connection that the former address has accepted is harder. An old daemon without a feed looks like a dropper that is silent until its subscriber resumes elsewhere. Only the number of
moves tells them apart, so that connection is excused unless the auditor has seen another move within an epoch. Refused and unanswered dials are excused after any number.

## A flapping uplink

| option | result |
|---|---|
| Void the claim on an acquittal | It repays the relays that serve only jurors |
| Keep the control open, and ping it | A live control costs deliveries meanwhile. A ping is also retransmitted sooner than a SYN, so it passes where the dial fails |
| Discard all samples near one whose controls failed | Colluders that share a small stream void the sentinel's evidence at will |
| Dial the control again, with the confirming dial | Chosen. Both dials meet the same path. A control that refuses only moves the sample to the next |

With the dial for every outage, 11 of 40 runs of `quiet_streams.toml` ejected a silent relay late, against 4 without it. A Pong follows the frames of its link, so it already shows that the path
did not cause the silence. With that exception it is the same 4 runs. Seats make no dial: 13 of them must agree, and their budgets are the ledger's. The reproduction burned pay in 3 of 3 runs before.

## A lost machine

| option | result |
|---|---|
| No jury after `T/4` of absence | A dropper with outages of under an epoch is sampled only in their first quarter, and a quick jury still ejects the lost machine |
| Excuse the votes that are cast during an absence | A dropper withholds keepalives while its jury votes |
| Hold the verdict until a keepalive or an epoch without one | Chosen |

Exempting every long silence let a dropper stay for good in a test of the state machine, by vanishing for 1.1 epochs at each follow-up jury. The whole silence is therefore exempt only two epochs
after the last such one, which is the distance between excused outages. That dropper is then ejected in its third absence.
