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
