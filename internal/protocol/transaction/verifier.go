package transaction

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// signerKeys has capacity for every relay, publisher and sponsor of the full scale. Its tables take up to 40 MiB.
var signerKeys = identity.NewTableCache(signerKeyCount, 96)

var untabledSignerKeys = identity.NewTableCache(signerKeyCount, 0)

const signerKeyCount = 16_384

// verifiedDigests spares a node the second and third check of a transaction that its API takes, applies and confirms.
var verifiedDigests digestCache

// digestCache keeps the last digest of each slot. A digest outlasts the next 600, which are 10 ms at the highest measured
// rate, with a probability of 99%.
type digestCache struct {
	mutex sync.Mutex
	slots [1 << 16]protocol.Hash
}

func (c *digestCache) getSlot(digest protocol.Hash) *protocol.Hash {
	return &c.slots[binary.LittleEndian.Uint16(digest[:])]
}

func (c *digestCache) contains(digest protocol.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *c.getSlot(digest) == digest
}

func (c *digestCache) add(digest protocol.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*c.getSlot(digest) = digest
}

// Verifier checks the signatures of many transactions at once. It is not safe for concurrent use.
type Verifier struct {
	network protocol.NetworkID
	batch   *identity.BatchVerifier
	added   []addedTransaction
	// positions has the index in batch of each distinct signature, by the digest of it and of what it signs.
	positions map[protocol.Hash]int
	roots     rootComputer
	buffer    []byte
	isPooled  bool
}

type addedTransaction struct {
	signer identity.PublicKey
	// position is -1 for a signature that is known to be valid.
	position int
}

// idleVerifiers keeps the buffers of a verifier, which are larger than the transactions.
var idleVerifiers = sync.Pool{New: func() any { return newVerifier(signerKeys) }}

func newVerifier(keys identity.TableCache) *Verifier {
	return &Verifier{batch: identity.NewBatchVerifier(keys), positions: map[protocol.Hash]int{}}
}

// NewVerifier returns a verifier for one call of Verify.
func NewVerifier(network protocol.NetworkID) *Verifier {
	verifier := idleVerifiers.Get().(*Verifier)
	verifier.network, verifier.isPooled = network, true
	return verifier
}

// NewLibraryVerifier is NewVerifier without tables. A history that it checks then does not depend on their arithmetic.
func NewLibraryVerifier(network protocol.NetworkID) *Verifier {
	verifier := newVerifier(untabledSignerKeys)
	verifier.network = network
	return verifier
}

// Add takes a transaction and the result of its Decode.
func (v *Verifier) Add(transaction *apiv1.Transaction, decoded Checked) {
	domain, payload := transactionDomain, transaction.Body
	signature, path := splitSignature(transaction)
	if path != nil {
		root := v.roots.computeRoot(payload, path)
		domain, payload = sharedDomain, root[:]
	}
	v.buffer = protowire.AppendString(append(append(v.buffer[:0], v.network[:]...), decoded.Signer[:]...), string(domain))
	v.buffer = append(protowire.AppendBytes(v.buffer, signature), payload...)
	digest := sha256.Sum256(v.buffer)
	position, isBatched := v.positions[digest]
	if !isBatched {
		if position = -1; !verifiedDigests.contains(digest) {
			position = len(v.positions)
			v.positions[digest] = position
			v.batch.Add(decoded.Signer, domain, v.network, payload, signature)
		}
	}
	v.added = append(v.added, addedTransaction{decoded.Signer, position})
}

// Verify returns nil or a *Rejection for each transaction, in the order of Add.
func (v *Verifier) Verify() []error {
	errs, isValid := make([]error, len(v.added)), v.batch.Verify()
	for digest, position := range v.positions {
		if isValid[position] {
			verifiedDigests.add(digest)
		}
	}
	for index, added := range v.added {
		if added.position >= 0 && !isValid[added.position] {
			errs[index] = Reject(BadSignature, "signature does not verify for signer %s on network %s", added.signer, v.network)
		}
	}
	if v.isPooled {
		clear(v.positions)
		v.added = v.added[:0]
		idleVerifiers.Put(v)
	}
	return errs
}
