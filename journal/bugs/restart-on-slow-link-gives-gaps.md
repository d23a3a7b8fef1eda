# A restart with many streams takes a healthy ledger for down, and gives gaps

Status: open

Known issue (Congestion): A publisher that restarts with thousands of streams on a slow link takes the ledger for down, and gives gaps.

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** medium: gaps after a clean close, and a slow or endless start.
- **Promise:** D10, D12.
- **Trigger:** a publisher of 3,000 idle streams exits with 0, and starts again behind 10 Mbit/s.
- **Expected:** no gap.
- **Got:** 2,910 runs start provisionally, 30 of 30 watched streams get a gap, and confirmation takes 20 s. It receives 26 MB, against 10 MB without the limit. With 10,000 streams: 87 s and 113 MB. With 4,000 at 2 Mbit/s nothing is confirmed in 150 s.
- **Cause:** each unanswered `Attach` is repeated after 250 ms on the same TCP link, and answered with another proof (publishercore/feed.go:152). Beside those, 4 reads of 1,000 run logs miss a fixed 5 s, which fails all batches and repeats them (publisher/registrar.go:118, 143). That counts as an outage (run.go:82).
- **Runs:** 4 of 4.
- **Control:** the restart before, without the limit: 1.3 s, no gap.
- **Proposed, untested:** time out on silence, not on duration; repeat `Attach` only after a refusal.

**Tried.** Nothing yet.

**Test.** `limits/restart-on-slow-link-gives-gaps` in test/reproductions, an expected failure.
