# Finds in the fixes of the audit and the relay daemon

| script | cause | state |
|---|---|---|
| `distant-auditors-miss-outage` | The path check gave a control's handshake at most one deadline | Regression, fixed |
| `nat-address-is-never-confirmed` | A daemon that had dialed itself ignored all publishers | Regression, fixed |
| `move-behind-nat-suspends` | The new daemon ignored a publisher while its last dial had found the old daemon | Older bug, fixed |
| `released-jurors-eject-moved-relay` | Jurors of 77964582 dial the former address. It needs `RELEASE_BINARY` | Open |
| `nat-restart-behind-closed-port-ejects` | The stored address counts without new evidence | Regression, open |

## What held

- 27 of 29 scripts of `court.list`. `silence-then-maintenance-is-paid` is open. `fast-stream-escapes-peer-audit` failed once on an overloaded machine, and then held twice.
- A machine that was lost during its follow-up jury was not ejected: with `relay leave`, with a restart of the whole ledger, and with a return after 70 s. One run each.
- A move during a case with a sponsor daemon of 77964582, once.
- `unavailable-relays.toml` on real processes and an overloaded machine ejected 4 of 10 droppers, against 3 of 10 at 03eb5fd5, and no honest relay. One run each.

## Leads

- Handshakes above both the deadline and 1 s plus half of it still fail the path check (read).
- Not tried: an activation of rules 5 during a case, paired samples with an issuer of 77964582, WebSocket moves, billed subscribers during a move, and automatic maintenance on real processes.
