package transaction

import (
	"bytes"
	"crypto/sha256"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// MaxGroupSize bounds the transactions that share a signature, and so the GroupSignature that one fee can add to the history.
	MaxGroupSize = 64
	// signatureFieldSize is what a transaction saves in a group. It pays for these bytes all the same.
	signatureFieldSize = 2 + identity.SignatureSize
	keySize            = len(identity.PublicKey{})

	groupDomain identity.Domain = "transaction-group"
)

// SignGroup signs the encoded bodies at once. keys has the signer of each.
func SignGroup(network protocol.NetworkID, keys []identity.PrivateKey, bodies [][]byte) *apiv1.TransactionGroup {
	group := &apiv1.TransactionGroup{Transactions: make([]*apiv1.Transaction, len(bodies))}
	var distinctKeys []identity.PrivateKey
	for index, key := range keys {
		group.Transactions[index] = &apiv1.Transaction{Body: bodies[index], SignerKey: key.Public().Bytes()}
		if !slices.ContainsFunc(distinctKeys, func(earlier identity.PrivateKey) bool { return earlier.Public() == key.Public() }) {
			distinctKeys = append(distinctKeys, key)
		}
	}
	group.Signature = identity.SignAggregate(distinctKeys, groupDomain, network, DescribeGroup(group).Digests)
	return group
}

// DecodeGroup is Decode for each transaction of group. A non-nil error is a *Rejection.
func DecodeGroup(group *apiv1.TransactionGroup) (decoded []Checked, err error) {
	if count := len(group.GetTransactions()); count == 0 || count > MaxGroupSize {
		return nil, Reject(Malformed, "group has %d transactions, expected 1 to %d", count, MaxGroupSize)
	}
	decoded = make([]Checked, len(group.Transactions))
	for index, member := range group.Transactions {
		if len(member.GetSignature()) > 0 {
			return nil, Reject(Malformed, "transaction %d of the group has a signature of its own", index)
		}
		if decoded[index], err = Decode(member); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

// DescribeGroup returns the input of VerifyGroup for a group that DecodeGroup has accepted.
func DescribeGroup(group *apiv1.TransactionGroup) *apiv1.GroupSignature {
	count := len(group.Transactions)
	described := &apiv1.GroupSignature{SignerKeys: make([]byte, 0, count*keySize), Digests: make([]byte, 0, count*sha256.Size), Signature: group.Signature}
	for _, member := range group.Transactions {
		digest := hashMember(member)
		if described.Digests = append(described.Digests, digest[:]...); !containsValue(described.SignerKeys, member.SignerKey) {
			described.SignerKeys = append(described.SignerKeys, member.SignerKey...)
		}
	}
	return described
}

func hashMember(member *apiv1.Transaction) protocol.Hash {
	var buffer [BytesPerFeeUnit]byte
	return sha256.Sum256(append(append(buffer[:0], member.SignerKey...), member.Body...))
}

// containsValue takes concatenated values of the length of value, which is not 0.
func containsValue(values, value []byte) bool {
	for candidate := range slices.Chunk(values, len(value)) {
		if bytes.Equal(candidate, value) {
			return true
		}
	}
	return false
}

// VerifyGroup returns a *Rejection unless every key of signed has signed its digests.
func VerifyGroup(network protocol.NetworkID, signed *apiv1.GroupSignature) error {
	keysHash, digestsHash := sha256.Sum256(signed.SignerKeys), sha256.Sum256(signed.Digests)
	digest := sha256.Sum256(slices.Concat([]byte(groupDomain), network[:], keysHash[:], digestsHash[:], signed.Signature))
	if verifiedDigests.contains(digest) {
		return nil
	}
	if size := len(signed.SignerKeys); size%keySize != 0 || size > MaxGroupSize*keySize {
		return Reject(Malformed, "signer_keys has %d bytes, expected up to %d keys", size, MaxGroupSize)
	}
	keys := make([]identity.PublicKey, 0, len(signed.SignerKeys)/keySize)
	for key := range slices.Chunk(signed.SignerKeys, keySize) {
		keys = append(keys, identity.PublicKey(key))
	}
	if !identity.VerifyAggregate(keys, groupDomain, network, signed.Digests, signed.Signature) {
		return Reject(BadSignature, "signature of a group does not verify for its %d signers on network %s", len(keys), network)
	}
	verifiedDigests.add(digest)
	return nil
}

// CheckGroupMember returns a *Rejection unless signed, which may be nil, covers member. Decode must have accepted member.
func CheckGroupMember(signed *apiv1.GroupSignature, member *apiv1.Transaction) error {
	if digest := hashMember(member); !containsValue(signed.GetSignerKeys(), member.SignerKey) || !containsValue(signed.GetDigests(), digest[:]) {
		return Reject(BadSignature, "transaction of signer %x has no signature, and is not one of the last group", member.SignerKey)
	}
	return nil
}
