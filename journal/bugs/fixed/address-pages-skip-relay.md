# Pages of relays by address omit or repeat a relay whose address changes

Status: fixed

**Found by** reading the code, in an independent test of the ledger and the commands.

**Symptom.** Four relays were listed by address, two on a page. The first and the last changed their addresses between the pages, which then held the relays 1, 2, 3 and 1.

**Cause.** The [token that names every listed element](long-sorted-list-omits-stream.md) was not used for orders by text, on the assumption that text never changes. Only a stream's name is constant.

**Fix.** Only the order by name relies on the last key.

**Cost.** A token of the order by address has up to 7 KiB, like those of numeric orders.

**Test.** `TestPagesByAddressHoldEachRelayOnceAcrossAnUpdate` in internal/ledger/node.
