# A partition stalls subscribers for over 20 s beside healthy relays

Status: fixed

Found by an independent check of clients' histories under faults.

**How it showed:** a partition that drops packets left a publisher and 12 subscribers with 4 of 20 relays. The worst stall was 25.7 s. It is now 2.7 s.

**Cause:** at most two backups were dialed at once, and a dial ended only at its timeout of 5 s. A second cause showed in the model: among
relays that answer but have lost the publisher, the delay before the next one doubled from the first on, up to 30 s.

**Fix:** a search tries as many relays at once as have failed it (internal/subscribercore/search.go, and its port), so it reaches the last of 30
within 3 s. Overtaken dials move to the end of the order. The delay between failing backups grows only after each has had a turn.

**Rejected:** replacing an overdue dial after 0.5 s, which takes 15 s for 30 relays and never connects on a slow path; and a search without
any limit, which caused the collapse in [recovery-congestion.md](../../recovery-congestion.md). A subscriber that hears no relay exceeds the
limit of two backups only once, so its return after a long outage costs what it did.

**Wrong guess:** I first counted the failed relays while walking the list. Failed relays move to its end, so those at the front were
again dialed one at a time.

**Cost:** one dial of each relay at the start of a subscriber's own outage, and after a publisher's crash. In the model of a 75 s outage with 20
relays that is about 41 dials for 26, with the same time to catch up.

**Tests:** internal/subscribercore/search_test.go; the browser core replays its vectors. Two tests asserted at most three links at any time. One
now counts the links that have carried a batch, and the other counts from the end of the outage.
