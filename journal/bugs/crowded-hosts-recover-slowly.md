# Hosts with thousands of subscribers of one stream recover slowly from congestion

Status: open

Known issue (Stalls and wrong reports): Hosts or links that carry thousands of subscribers of one stream, with under three times the capacity that it needs, can stay congested for minutes. With 500,000 subscribers on 40 hosts of 4 cores every message arrived, but in one of two runs the median was 15 s late.

**Found by** `scenarios/full-one-stream.toml` on 46 machines at 1f244bac, after the [fix for the lasting overload](fixed/crowded-hosts-stay-overloaded.md). The p99 was 102 s, and the workers accepted 54,000 connections a second.

**Cause.** Three workers were overloaded first, and 35 soon after. A device takes a sudden delay for a partition until a slow answer arrives, and dials other relays meanwhile. That loads their hosts, whose relays then answer every device slowly.
A backup then doubles a device's traffic. That spread is inferred from the hosts' counters, and was not traced.

**Tried.** [A narrower search](../crowded-hosts.md#a-narrower-search-on-slow-streams) came after that run. The next, at a050a4fd, never became congested. A join, and a search on a busy stream, still dial every relay.

**Test.** `TestCrowdWithLittleSpareCapacityRecovers` in internal/stream/subscribercore.
