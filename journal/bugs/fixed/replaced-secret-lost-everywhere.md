# Retained messages are unreadable once every holder of a replaced secret is gone

Status: fixed

**Found by** a review of the fix of [service-key-empty-issuer](service-key-empty-issuer.md).

**Symptom.** The publisher exits, the service key is replaced, and every issuer starts on an empty directory. A subscriber that resumes gets
`cannot decrypt` gaps in place of the messages that relays still retain.

**Cause.** The secret derives from the old service key or the publisher key, and no running process has either, or a copy of the secret.

**Wrong guess.** That no fix is possible, because encrypting the secret for the sponsor key would put that key on an issuer's host. An independent
check saw that this needs only the public half.

**Fix.** Under rules 3 an issuer stores its service key on the ledger, encrypted for the sponsor key (`EscrowServiceKey`). `sponsor register`
decrypts each key that was replaced within the retention time, derives its secret with each publisher key, and stores those encrypted for
the new service key (`StoreReplacedSecrets`). Issuers load them from there. Package keyescrow has the encryption.

**Rejected by reading.** The check proposed to encrypt the old service key itself for the new one, which takes one small record. The history is public,
so whoever stole one service key could then decrypt every earlier one. A sponsor that had used its own key as the service key would also
give that key to its issuers. A secret decrypts no other record, and issuers already keep the previous key's secrets.

**Cost.** Two transactions, one query and a snapshot record. The state takes 64 bytes for each publisher key and replaced service key. Rules 2 had to learn
which fields came after them, or an upgraded node would record a transaction that the second release refuses.

The sponsor key gains most. Its thief could already get the current secrets, by registering a service key to which the publishers then send them. That
shows on the ledger. Now the thief can also decrypt every service key that ran under rules 3, unnoticed.

**What remains.** A key is escrowed only once an issuer has run with it and reached a ledger of rules 3. A program that submits `SponsorServices` itself
passes on no secrets until `sponsor register` is run. The ledger keeps the last four escrowed keys.

**Test.** `TestRetainedMessagesOutlastEveryHolderOfTheReplacedSecret` in test/datapath. As an expected failure it submitted `SponsorServices`
itself; it now waits for the escrow and runs the command.
