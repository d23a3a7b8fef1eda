# A ledger leader that lies can choose among several values of a beacon round

Status: fixed

**Closed as a stated limit,** not removed. A correct member signs one checkpoint of a round, and a value needs half of the correct members, so one liar
gets at most two values. That at most doubles the chance of a captured panel, and leaves members with different histories, which a witness proves.

**Found by.** A review of the beacon's trust; see [beacon-trust](../../beacon-trust.md#not-solved).

**Symptom.** A leader that violates Raft shows two followers different seals of one round, and completes a signature
with each. It publishes the one whose draws it prefers, and `verify` accepts that history. This needs a modified node;
no crash, pause or partition causes it.

**Cause.** Raft assumes that members do not lie, and any two majorities of three members may share only the liar.

**Why it remains.** No fix was built, because none exists for three members that tolerate one crash. Members 1 and 2
must be able to complete a round while 3 is silent, and so must 1 and 3 while 2 is. A lying member 1 that delays the
messages between 2 and 3 runs both at once. Signing only the round's number would give one value, but the liar would
learn it from the first follower, and then choose with the second what the seal fixes: the cases and the pool. A fix
needs Byzantine consensus and more than two thirds of the members for each round, so at least four members, and five
would tolerate one crash instead of two.

The keys of a retired majority can likewise sign another history from their time on. A verifier that holds only the
genesis sees two histories with equally valid signatures, so no format separates them. `verify --checkpoint` and
`--extends` supply the missing input.

**Test.** `TestLyingLeaderObtainsAtMostTwoValuesOfARound` in internal/ledger/machine.

**Independent check.** By reasoning only. The argument is right if only the members take part and the liar can also delay
messages between the others. It extends to the sizes that it omits: two majorities of five, or of seven, may share only the
liar too. "None exists" is too strong without those two premises. (1) Today the liar needs no control of the network. If each
member sent the seal's hash to the others, and signed only after all had echoed it or a timeout had passed, a bias would need a
lie *and* a partition between honest members. A dead member would cost that timeout in each round. (2) The further parties of
Byzantine agreement need not be members. If members signed only a seal that over two thirds of the stake, or of a committee
drawn earlier, had countersigned, three members would tolerate a crash and a liar within the 15% bound. The beacon would then
stop whenever a third of those relays is unreachable. No fix without a new assumption or such a cost was found. The argument on
retired keys holds.

**The impossibility, exactly.** No rules version, and no other protocol, has all four of these properties with 3, 5 or 7 members. Each is promised.

1. *Any majority suffices.* A majority completes rounds while nobody else answers, since the others may have crashed.
2. *Messages may be delayed* for any time ([threat model](../../../docs/threat-model.md)).
3. *No prediction.* No member knows a round's value while it can still change the round's inputs, such as its cases.
4. *No bias.* No member changes the distribution of the value in the history that continues.

Take two majorities A and B that share only the member m, and delay all messages between their other members. m runs two unmodified nodes from one copy of its state,
one in each. Each side then has exactly the inputs of a run in which the rest have crashed, so by 1 each completes the next round. m lets A finish first, and learns its value a.
Only then does it let B begin, with any transactions that it likes, and learns b. If b always equals a, m knew b before it chose B's inputs, against 3. Otherwise m has two values.
It stops its node on the side that it likes less, and by 1 the other side continues, against 4. The export is that of a run with crashes only, so no verifier can refuse it.
The argument uses no property of Raft, of the signature or of the signed message.

| attempt, by reasoning | why it fails |
|---|---|
| Sign only the round, or the previous value | b equals a, which breaks 3. A restored ledger would also repeat values |
| Commit to contributions before revealing them; draw from a later round; a verifiable delay function | Each side still completes alone, and m waits for both |
| Need every member's share, or over two thirds of them | Breaks 1: with three members, one crash stops juries and the replacement of dead relays |
| Echo the seal, and sign after all echoes or a timeout | Holds only without 2. An unsigned echo also cannot tell a lying leader from a follower that has diverged, so one bad release could stop the beacon |
| Let relays countersign the seal | Breaks 1, at the time when dead relays must be replaced |

With ledger nodes that do not lie, all four hold. A second independent check, by reasoning, could not break this argument. It noted one more premise:
a member can copy its state, which a trusted hardware counter would prevent.
