# Messages that no later signature names

## Problem
A subscriber finds loss because each message names its predecessor. That chain has two open ends: where a subscription
starts, and where a publisher crashed. At both, the subscriber took a relay's word. Separately, one real run of
`droppers.toml` had missed 1 of 19.9 million messages.

## The missing message
`TestRandomizedFaultsLoseNoMessage` runs about 30 subscriptions against five real relays. Two drop, conceal or replay 10% to
100% of their deliveries, repairs included, and the others lose 1%. At 440fd80, with 40 seeds and the publisher's restarts and
false heads left out, 7 seeds lost messages silently. Every loss was a prefix of the stream, at a subscription that began
before the stream's first message. With head 0 the repair accepted whichever message the repairing relay sent first, and
took two empty answers as proof that the rest was older than the subscription.

That is the inferred cause of the real run's loss, whose logs were not kept: the scenario has 300 streams that are
mostly idle, and its droppers also drop repairs. With restarts, 17 of 40 seeds failed.

## The start
| option | result |
|---|---|
| The issuer's time in the ticket, against publish times | Not built. It is only as good as two clocks, and a publisher whose clock is behind would lose its first messages silently. |
| Ask a second relay at every start | Not built. It doubles the handshakes, and two colluders defeat it. |
| The acknowledgement carries the last signed frame | Not built. A 16 KiB payload would go to every covert sample. |
| The same with the payload's digest, which the publisher now signs in place of the payload | Chosen: 131 bytes, no further message, no clock. |

A signed frame that arrives before `Subscribe` returns was published before it returned. The same proof stops a relay
from overstating its head after a failover, and to an auditor, whose window it could have emptied that way.

## The crash
| option | result |
|---|---|
| The publisher records its head before each send | Not built. The last message may have reached no relay, so most crashes would end in a gap report. |
| The publisher recovers its head from the relays' proofs | Not built. It saves the subscribers' queries, but blocks `Publish`, and still needs them when the relays are unreachable. |
| The publisher marks a restart after a crash | Not built. It cannot know that its disk was restored. |
| At every jump the subscriber asks every relay | Chosen. One honest relay suffices. It costs one handshake with each relay for each client, stream and restart. |

A checkpoint now shows the jump too. Otherwise a relay could hide the crash for as long as the new run stayed idle.

## Found on the way
- Each run reserves 100,000 sequence numbers, so a restart within 100 ms numbered ahead of the clock. A further restart
  without the sequence file then reused numbers, and subscribers discarded the messages as duplicates. The randomized test
  found it; `publisher.Open` now waits for the clock.
- A relay that concealed an idle stream's heartbeats was kept, because each comparison found equal heads and doubled the
  wait, up to half an epoch. Three subscriptions of a real run ended without their stream's last burst; this is the inferred cause.

## Result
`droppers.toml` at 99ef76e delivered all 19,938,944 owed messages, in one run; the loss was too rare for that to prove the fix.
The randomized test passes 400 seeds. The ten scenarios of `listWithholdingScenarios` about loss and reports each fail before the change, in Go and in Chromium. The
eleventh, on copies of a departure's report, fails in Chromium.

`go run ./test/robustness -faults 60 -seed 4100` at 8e5e18a found no violation in 198,198 deliveries, with 15 publisher kills and 8 restarts.
