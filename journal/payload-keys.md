# Payload keys

## Problem
Version 1 sent payloads in the clear, so the minimum stake bought a copy of paid streams.

## Options
These were compared on paper; only the last was built.

| option | why not |
|---|---|
| Encrypt only closed streams | Two code paths, and a stream that is opened by mistake leaks. |
| A secret file that publisher and issuers share | One more file to distribute and rotate; a mismatch shows only at subscribers. |
| The publisher fetches keys from an issuer | Publishing stops with the issuer. |
| X25519 between the publisher key and the service key, both on the ledger already | Chosen. Replacing either key rotates the secret. |

The cost is that both Ed25519 keys also serve for key agreement, and there is no forward secrecy: whoever steals either
key can decrypt batches that a relay recorded under it.

The nonce is the batch number, under a key derived for the run. A random nonce would add 12 bytes to each batch. A
counter under the hour's key would repeat when two hosts publish in one hour.

## Replacing the service key
Deriving instead of storing had a cost that the table missed. The history checker replaced the service key under load, and
a subscriber that resumed 0.3 s later lost 4 confirmed messages; two connected ones lost 55 when the publisher key had
changed a second before. The relays had the batches, but no issuer could derive their secret any more.

| option, compared on paper | why not |
|---|---|
| A `previous_service_key` setting | Forgetting it loses messages, and it keeps a leaked signing key on the host. |
| The publisher encrypts its history again | Relays keep the first copy, and the publisher may have exited. |
| Issuers save each derived secret in their data directory | Chosen. That directory is now secret, and an issuer that starts on an empty one lacks the old secrets. |

Relays first accepted the replaced key's tickets for four epochs, counted again from each restart. Dating the replacement
on the ledger would only have bounded that. The key now opens no connection, which needs no date; the cost is that a
subscriber cannot redial until an issuer runs with the new key.

## The hour
A publisher without the ledger, and with fewer than three relays, used its host's clock. With a wrong one it encrypted under
a key that no grant has, and relays still confirmed the batches. They cannot refuse an old publish time, because a resend
has one too. A run now starts only once two clocks agree.
