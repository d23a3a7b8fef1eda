# Routes travel in the stream

## Problem

A subscriber learned relays only from a grant. With the issuers down it lived on the relays of its last one, and stopped when they had all left. Each
disconnection also asked an issuer, so a relay's failure sent its whole audience there at once.

## Model

[docs/protocol.md](../docs/protocol.md#route-changes) describes it: the publisher signs the route, and relays pass it on. A mere failover asks no issuer.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A relay's unsigned word | One relay could confine its subscribers to colluders, and make them dial any address. |
| A majority of the known relays | With 15% colluders, 2.7% of the routes of five are captured, and each change costs every subscription three dials. |
| The issuers sign routes | They are what has failed. |
| The subscriber states its version, or asks for a newer one | Auditors would have to imitate every subscriber that is behind. |
| The publisher signs, and relays push | Chosen. While no publisher runs, no route is needed either. |

## What an independent review changed

| Find | Change |
|---|---|
| With a stolen key, a route to the thief's hosts would outlast the key's replacement, because nothing there fails | A relay passes on only what its view confirms. A relay that has left has no view, so a subscription that loses its primary to a frame also asks an issuer, without depending on it. |
| A frame after every acknowledgement adds 28% to the messages of a brief audit sample, and up to 3 kB to each join | A limited ticket is new, and gets only later changes. |
| A route dated far ahead would outrank every grant | The limit of generations, 60 s, applies. |

## Wrong guesses

- That the frame should move each subscriber to its slot's holder. When the relay count rises, most of an audience would then dial in the same second. A primary that remains is kept until the renewal.
- That a replaced relay can name its successor. The ledger first vacates the position, and fills it at a later seal. Only a stream whose positions are all vacant at once notices that.
