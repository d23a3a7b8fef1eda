# A checksum for accounts

A transfer to a key with one wrong digit destroyed the money. The ledger now rejects an unknown recipient unless the sender states that the key was checked.

| Form (reasoned; only the last was built) | Why not |
|---|---|
| Requiring a valid curve point | About half of all mistyped keys are valid |
| Bech32, or a suffix | A second form of every key. Scripts pass the output of `key show` to URLs, files and hexadecimal decoders |
| **The case of the letters, as in EIP-55** | Chosen. It is still hexadecimal, so those scripts work unchanged |

A key has 24 letters on average, and so about 24 bits of checksum. Every command checks a mixed-case key, which also protects sponsor, service and publisher keys. A script that
compares the output of `key show` with other output must now ignore case.
