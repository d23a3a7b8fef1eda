# Tickets, keys and withholding in wire version 2

## Problem

Version 1 tickets lasted two hours whatever the token said, named a stream by an ID that a restore can reuse, and were valid
only at one issuer under one key. Any staked relay could get 100,000 audit tickets an epoch for any stream, read the stream
with them, and fill an honest relay's connections. Version 2 also has to carry payload keys, report rights and withholding.
The options below were weighed by argument and arithmetic unless a measurement is named.

## What a relay sees

A dropper serves whoever can hurt it, so the ticket shows nothing about its holder.

| question | options | choice |
|---|---|---|
| Report right | A flag in the ticket; a second signature that only the backup and the sentinel see | The second. With a flag, a dropper serves 100 holders and nobody else. |
| Withholding right | A signed part in the grant; state at the issuer | State. A part fixed at admission is pay / n for the n-th subscriber, and those sum to ln n times the pay: 7.5 times at 1,000 subscribers, which would burn a third of the pay of a relay that loses 1%. |
| Lifetime | One ticket until the token expires; a hash chain revealed period by period; a short ticket and a reserve | Two tickets. With one, auditors need 24-hour tickets to look real, and a cartel hoards 144 epochs' worth. The chain hides the lifetime too, but costs up to 1,440 hashes for each connection. |
| Slot | The keyed hash itself; a random slot with the keyed primary | Random. A repeated slot marks a real account, since auditors never repeat one. |

## Limits

- **An account's 65th subscription.** Releasing on a closed pipe fixes one instance, but a killed process releases nothing. The
  limit now decides only which leases count, and a rate limit bounds new ones. Letting a new subscription take over the oldest
  one's slot at the relay would enforce the limit strictly, but the oldest is the one most likely to be alive.
- **Audit tickets.** A fixed share for each peer is too small: a quarter of 16,000 connections over 400 peers is 10 tickets in
  2.5 epochs. One pool for each target lets a cartel empty it and stop the audit of its own dropper. The pool therefore uses a
  dynamic threshold, every auditor gets two tickets for each stream regardless, and a refused auditor uses its old tickets
  again. The worst that a cartel gains is that its dropper recognizes relays, which the promises assume anyway.
- **Free accounts.** Counting only billed accounts would cut the audit's budget tenfold where a tenth are billed, and leave a
  sponsor's free streams unaudited. Free accounts count up to a cap derived from the median stream. In the unit test, 10,000 free
  tickets on a stream with 50 billed subscribers count as 100.
- **An account's withholding limit across issuers.** Dividing it by the number of issuers leaves 1.25 mean parts at four issuers.
  Claims are forwarded to an issuer chosen by the account instead, which delays the burn to 0.8 epochs after the epoch's end. Pay is
  held for four.

## Keys

The payload secret is a Diffie-Hellman value of the publisher key and the service key. A secret file was the first plan, but every
existing publisher would have needed a new setting before encryption could be the default. The cost is that an issuer with a new
service key cannot derive the old keys, and I first accepted a reported gap for a subscriber that resumes across that
replacement. The history checker showed that this loses confirmed messages, so issuers now store their earlier secrets.

A subscriber follows a replaced service key through the sponsor key's endorsement, which the issuer's certificate carries, so the
token is never sent to an unauthenticated issuer. A statement by the old key was rejected: the usual reason to replace it is that
it leaked.

## An issuer's restart

Version 1 took the greater of the ledger's count and its own at each position for four epochs, and gave returning subscribers
new positions, which inflated audiences. A renewal now shows the previous ticket, keeps its slot, and removes one inherited
subscriber. Receipts in memory are lost, which withholds too little and never too much.

## Receipts that burned honest pay

The history checker found honest relays' pay burned in 3 of 3 networks. In the worst case the claim was 28,223 on a stream that
pays 20,003 an epoch, against a relay that had earned 1,391. I had assumed that equal parts average out over a relay's streams.
They do for loss, but P8 bounds each outage.

| cause | change |
|---|---|
| A relay with most of a small audience was charged most of the stream's pay | Outage claims are capped at the position's pay for that time |
| Parts came from the nominal pay of an underfunded stream | They come from the funded pay |
| After a key replacement, a relay that had yet to hear of it refused subscribers | That epoch and the next take no receipts. A relay that serves only auditors keeps their pay. |

The cap then broke the demo: the relay that serves only auditors lost 607 where its subscribers' receipts were worth 1,063, because
it kept the pay of every position without a billed subscriber. The cap therefore does not apply to an outage of the whole epoch.

All three changes were later replaced: see [withholding](withholding.md).
