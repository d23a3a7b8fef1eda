# A ledger leader that lies can choose among several values of a beacon round

Status: open

**Found by.** A review of the beacon's trust; see [beacon-trust](../beacon-trust.md#not-solved).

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

**Test.** `TestLyingLeaderObtainsOneValueOfARound` in internal/ledger/machine, as an expected failure.

**Independent check.** By reasoning only. The argument is right if only the members take part and the liar can also delay
messages between the others. It extends to the sizes that it omits: two majorities of five, or of seven, may share only the
liar too. "None exists" is too strong without those two premises. (1) Today the liar needs no control of the network. If each
member sent the seal's hash to the others, and signed only after all had echoed it or a timeout had passed, a bias would need a
lie *and* a partition between honest members. A dead member would cost that timeout in each round. (2) The further parties of
Byzantine agreement need not be members. If members signed only a seal that over two thirds of the stake, or of a committee
drawn earlier, had countersigned, three members would tolerate a crash and a liar within the 15% bound. The beacon would then
stop whenever a third of those relays is unreachable. No fix without a new assumption or such a cost was found. The argument on
retired keys holds.
