# The processor time of the trials

One full-scale run of `headline` took 64 s of processor time on a busy 32-core machine, and 9 s more to generate its
traffic. The profile is flat: no function takes over 4% by itself, and the largest only load memory.

| change | one run | results of the seed |
|---|---|---|
| None | 64 s | |
| Huge pages for the heap, and a collection at four times the live heap in place of two | 46 s | The same |
| Also end the run at its last ejection | 14 s | The same delays; no figures of traffic or pay |

Three runs of each experiment therefore run to their end (`--complete-runs`). Mixed runs rarely end early, because some of
their droppers are only held or unpaid. Several waves of droppers in one run would be cheaper still, but later waves would
find a spent budget.
