# Revoking one account

## Problem

The only way to end one account's access was a short token. That made every subscription depend on an issuer every few minutes.

## Model

[docs/admission.md](../docs/admission.md#revocation) describes it. The ledger carries revocations, because relays and issuers already follow it.
A ticket's tag is one AES block over its subscriber key, under a key of its account and day. Publishing those keys reveals that account's tickets and no others.

## Options

| Option | Why not |
|---|---|
| List the revoked subscriber keys | No issuer knows them after a restart, and a client can make a new key for each subscription. |
| Put an account's pseudonym in each ticket | A relay would recognize returning accounts, and drop messages only for those, which are never auditors. |
| Issuers push revocations to relays | It needs a running issuer, and a second path with its own retries. |

## Costs

- A relay tests each new connection against the keys of the last three days: 0.39 ms at the limit of 4,096 revocations.
- A revocation changes the sponsor's record, so the ledger sends its routes to their watchers again. Revoke many accounts in one command.
- An issuer whose cached view is older than its service key reads the list with its stored account secret. Without that it [serves no account](bugs/fixed/stale-view-ignores-revocations.md) until the ledger answers.
