# What a sample costs on real processes

## Problem
The virtual-time trials charge a sample one subscription, one ping and its window's messages. On 903 machines ticket
requests alone were a tenth of the audit messages, and a loaded host seemed to multiply a sample's cost. The sentinel's
search was about to keep thousands of slow audits open, each with four goroutines, two ledger polls and a ticket stock.

All runs are on one shared 32-core machine with a load average of 30 to 100.

## Where the cost was
A log line for each sample of one run of `reference.toml` at 440fd80, for the sentinel's served samples:

| sample | count | cost | messages in the window |
|---|---|---|---|
| plain | 4,947 | 6.0 | 3.6 |
| cross-checked | 1,535 | 6.6 | 2.9 |
| witnessed | 1,327 | 9.4 | 2.8 |

I expected scheduling delay to dominate. It did not: beyond its two exchanges and its window, a plain sample cost 0.44,
ticket requests included. Windows sized for 2 messages held 3.6, because the ledger's rates are one-epoch means of streams
that switch on and off every 10 s. Those messages are evidence, so the driver leaves them alone.

## Tickets
| option | outcome |
|---|---|
| One request to each shard that serves an upcoming stream | The old rule: 3,714 and 2,739 requests in two reference runs, with 10 shards. |
| Any shard issues audit tickets for every stream | Chosen for relays. Audit tickets take no lease, and every shard has the key and all routes. An auditor keeps one shard until it fails, and so one connection. |
| The sentinel signs its own tickets | Rejected: a `ticket_lifetime` that differs from the issuers' would mark its tickets. |
| The sentinel calls the issuer of its own daemon | Chosen. No request, no stock, no unused or expired ticket. A daemon without an issuer uses batches. |

With both, the reference makes 255 requests (2486f28), all of them by relays. The two changes were not measured apart. A
batch's route now holds four witnesses in place of up to 30 relays.

## The end of a sample
The relay kept sending until it saw the close, a round trip after the ping, and the meter counted none of those messages.
The auditor now sends a TLS `close_notify` behind its last ping, and reads to the end. It also pings at once when the
publish times of what it has read already span the window.

Messages for each sample of a 20 ms window at 100 messages/s; means of 20 samples, three alternating runs, in a temporary
test on the package's fixture:

| auditor | before: sent | before: metered | after: sent and metered |
|---|---|---|---|
| on the loopback | 2.0, 2.0, 2.0 | 1.8, 1.8, 2.0 | 2.0, 2.0, 1.9 |
| 70 ms round trip | 13.1, 12.7, 12.9 | 6.7, 6.3, 6.5 | 6.8, 6.5, 6.6 |
| each read 100 ms late | 37.2, 37.4, 36.6 | 18.7, 18.9, 18.5 | 18.5, 18.0, 18.8 |

What remains is the time from the relay's acknowledgement to its receipt of the ping. Two ways to remove it were rejected
on paper, because each marks the subscription before its first message: a message limit in `Subscribe`, and a ping that
leaves before the acknowledgement arrives. The `close_notify` comes with a ping that no subscriber would send so early, so
it tells the relay nothing new.

The first version of this experiment took its samples back to back, and metered 10.4 for 6.5 live messages. A quarter of
the samples resume from the previous head, and the rule that kept that backlog to one message ignored the three round
trips of the next handshake. It now counts them.

A witness is still subscribed a whole handshake before the accused. Opening both at once would let a colluding witness
stall its handshake while the accused's messages run up the cost.

## Bytes
A sample without deliveries was 1,286 bytes: `ClientHello` 242, the server's flight 632, the client's flight with
`Subscribe` 306, and 106 for the rest. Relays now request a certificate only from clients that announce one, which saves
117. The head proof in `SubscribeAck`, added at the same time, costs 131. The meter had counted only the protobuf bodies of
ticket requests and forwarded reports; it now counts their sockets. A handshake is as large as four typical deliveries,
so bytes stay above messages, and far above for tiny messages.

## Idle audits
| | before | after |
|---|---|---|
| goroutines | 4 | 1 |
| wake-ups without a sample, at 600 s epochs | one a second | one timer in 20 s |
| ledger reads in an epoch | 50 | 2, at the start |
| tickets held | 24 to 256, and one for each stream | 0 |
| log lines at the default level | 1 | 0 |

These counts are from the code. A miss or failure reads the target before its result is recorded, so the allowance that
judges it is no older than it was.
