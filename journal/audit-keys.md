# The limit on audit keys

## Problem

An issuer gave all auditors of a relay one pool of keys, a quarter of its declared capacity. [Juries ran out of them](bugs/fixed/juries-run-out-of-keys.md).

The limit protects no traffic, which budgets and batch limits bound. It protects the target's connections: a key can hold one until its ticket expires, a full relay displaces its oldest
subscriptions, and displaced samples are path faults on every honest seat's own path. The issuer sees keys and never connections. An honest seat holds about one connection and 150 keys.

## Options

| option | result |
|---|---|
| A larger shared pool (reasoned) | The dropper controls it: it declares a small capacity, or its peers take the pool before the jury |
| Reuse the keys of clean samples (built earlier) | 56 of 102 path-fault droppers in time. A reused key is no random subscriber, so the bound of P2 did not hold |
| A juror returns its keys (reasoned) | A colluder says so and stays connected |
| Best-effort tickets past the limit (reasoned) | They mark auditors |
| Every first stage expires after `T/8` (reasoned) | A flood would be 20 times smaller. Each subscription of a quiet stream would send a further `Renew`, in every client. Not built |
| **Each auditor has its own keys, and the relay has room for all colluders'** | 96 of 102 |

The figures are of `trials --pattern '^path-faults-60$' --divisor 10 --seed 20270111`.

## The room

Keys last up to three epochs, in which a case can have three juries: 63 seats, of which 9.5 collude on average and 25 with a probability of 1e-6. A relay has about 400 peers, of which 40% may collude.
25 x 600 + 160 x 36 is 20,760 connections, or 570 MiB at 28 KiB each. Each further sponsor's issuer, and a restart of one, allows as many again.

**Wrong guess:** that the old 4,000 sufficed, as 10 seats with 400 keys. An independent review showed that panels overlap within a ticket's life, that peers add to them, and that 400 keys
would end a seat on lateness early.
