# When a client tries an issuer again

## Refusing issuers

In a [full-scale run](full-scale.md) 200,000 devices sent a host without an issuer 48,000 datagrams and as many SYNs a second, without end. Only timeouts fed the backoff, so a refused
connection was repeated every 5 s. With ten issuers the retry budget would have allowed 200,000 a second. A page's joins did back off, and its renewals did not.

| Option | Passes over all issuers in a long outage | Why not |
|---|---|---|
| As before | One in 5 s | |
| Treat a refusal as a timeout | One attempt in 60 s | (Computed.) That delay precedes each attempt, so with ten issuers the one that returns is found after 5 minutes on average. |
| The timeout's delay, but for each pass | One in 60 s | A restart of 30 s would cost up to 30 s more. A refusal shows that the link is free, so the crowd need not thin out that fast. |
| **A quarter of that delay, for each pass** | One in 60 s, from the eighth minute | An outage under 20 s costs nothing more. After a longer one a join can follow a quarter of its length later. |

Timeouts keep their own rule, because a [saturated link](overload-gate.md#a-crowd-that-saturates-the-link) cleared only with delays as long as the silence. Auditors and the sponsor's
daemons have no backoff, as before. `TestRefusedAttemptsBecomeRareAndFindTheOneIssuerThatReturns` checks both bounds.

## A slow offer

An offer that took over 1 s [kept a client from TLS](bugs/fixed/slow-offer-defers-tls.md) for a minute, even after an exchange that had timed out. TLS now follows each such exchange, which
costs a saturated link one dial for each client and 26 s. These are seconds for 5,000 devices and ten issuers behind `limit-link 750 4`, both versions at the same time on a busy machine:

| Version | 99% have joined | All |
|---|---|---|
| Before | 91; 76; 83 | 133; 107; 111 |
| TLS after a lost exchange | 94; 100; 86 | 138; 145; 118 |
| That, and a timeout of its own for each exchange; run later | 89; 81; 75 | 119; 103; 102 |

The wrong guess was that the first change was the whole fix: its unit test passed, and the probe still failed. With both the crowd takes as long as before, and a client that loses datagrams after a slow offer joins in 31 s in place of over 60.

## A crowd over TLS

This [remains](bugs/sudden-crowd-stalls-joins.md). With `--only-tls`, ten issuers and a queue of 10 s, 35 of 5,000 devices joined in 330 s. The kernel's counters show why: each SYN draws up to three SYN-ACKs,
and each of those a reset, so the 300 dials a second that were left after three minutes still filled the link.

The best that longer timeouts could do was measured with one attempt at one issuer, and timeouts of 150 s on both sides. One run each; the first two rows of the middle column are from an earlier commit.

| Queue | As it is | One attempt that is never abandoned |
|---|---|---|
| 0.2 s | 131 s | 68 s |
| 4 s | 304 s | 109 s |
| 10 s | 35 joined in 330 s | 1,805 joined in 330 s |

Not chosen: a silent issuer would delay a join by 150 s in place of 5, the deepest queue still stalls, and a page controls neither its SYNs nor its connection's timeout.
The wrong guess was that the server's timeouts alone had made longer client timeouts useless.
