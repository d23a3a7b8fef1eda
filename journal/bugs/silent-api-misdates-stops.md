# A stop is sometimes paid wrongly while one ledger node's API drops packets

Status: not reproduced

**Found by.** An independent test of the ledger and presence. Both symptoms appeared several times under rules 3, but no script shows either on demand.

With `T` = 24 s and a grace of 6 s, a follower's API port dropped packets for 7.8 s. Relays were paused during that time, for 8.5 s to 11 s.

| symptom | seen | without the trigger |
|---|---|---|
| With the leader's clock 60 s ahead, stops are paid in full | In three of four runs: 14 of 15 stops at most. One run of the second release showed none | None with a correct leader. None in three runs without a network fault |
| Unpaid time exceeds the stop, by 0.2 s to 1.7 s, also with correct clocks | Six stops in four of seven runs | None of 27 stops without the dropped packets |

**Cause.** Not traced. A leader whose clock is ahead seals only 73% to 92% of the rounds, and `hasGracePassed` also counts rounds. That alone does not explain the first
symptom: two runs sealed 181 and 182 of 240 rounds, and paid 0 and 14 stops. For the second, `proveLag` may hold back the keepalive of a relay whose watch is on the silent node (read).
