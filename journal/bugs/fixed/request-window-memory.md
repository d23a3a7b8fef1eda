# The window of request IDs took 3 GiB in a benchmark

Status: fixed

**Found by.** The throughput benchmark; see [ledger-throughput](../../ledger-throughput.md).

**Assessment.** The benchmark ran at 75,000 transactions a second, and each is remembered until its expiry, at about 350
bytes. That is what applies a request once, so no entry can be evicted early. Under the default limits a signer adds at
most 5,000 a second at a node, a transaction counts again for every 4 minutes of lifetime, and each pays a fee. Many
funded signers together are bounded only by their fees and the ledger's throughput. This was read, not run again, and
no change was made. docs/api.md gives the size.

**Fixed under rules 4** by a total bound: the state refuses a request that pays a fee from 2^22 remembered ones on, and one with free units from 2^23 on.
A limit at each node's API would not bind a lying member. One limit for both kinds would let transfers displace the reports that audits need.
`TestFullRequestWindowRefusesPaidRequestsFirst` tests it.
