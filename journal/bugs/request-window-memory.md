# The window of request IDs took 3 GiB in a benchmark

Status: not reproduced

**Found by.** The throughput benchmark; see [ledger-throughput](../ledger-throughput.md).

**Assessment.** The benchmark ran at 75,000 transactions a second, and each is remembered until its expiry, at about 350
bytes. That is what applies a request once, so no entry can be evicted early. Under the default limits a signer adds at
most 5,000 a second at a node, a transaction counts again for every 4 minutes of lifetime, and each pays a fee. Many
funded signers together are bounded only by their fees and the ledger's throughput. This was read, not run again, and
no change was made. docs/api.md gives the size.
