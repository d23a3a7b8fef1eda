# Making a devnet's relay drop

## Problem

A devnet's relays are honest, so its user never saw a case. They run inside `streamjury`, which must hold no adversary code
and no hook for any.

## Options

| Option | Result |
|---|---|
| A control endpoint or file in the devnet | Not built: it is a hook. |
| A devnet of the simulator's own | Not built: the user's running devnet and streams would have to restart. |
| Join a further relay | Not built: it holds no position on the user's streams until assignment rebalances. |
| Run a second daemon with the node key, and move the address with `UpdateRelay` | Chosen. It is what a dishonest operator would do. |

Audits are a share of the traffic, and the quick start's one message a second pays for none. The command adds a stream with
1.25 times the least audited traffic, delivered to 160 real subscribers.

## Measurements

Fresh devnets with eight relays and 20 s epochs, on a shared machine.

| Dropped | Time to the ejection | Subscribers' gaps |
|---|---|---|
| 30%, five runs | 5, 43, 43, 43 and 43 s | 0 |
| 0.01%, as a control for the move of the address | No case in 70 s, nor in 10 s after the move back | Not recorded |

I first took the 43 s for the time that the sentinel's budget needs to fill. The run of 5 s refutes that: the same delay of two
epochs and 3 s occurred at different offsets into the epoch, which points to a timer. These runs did not establish its cause.
