package transaction

import (
	"crypto/sha256"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// signerKeys has capacity for every relay, publisher and sponsor of the full scale.
var signerKeys = identity.NewKeyCache(16_384)

// verifiedDigests spares a node the second and third check of a transaction that its API takes, applies and confirms.
var verifiedDigests digestCache

// maxGenerationSize holds half a second of transactions at the highest measured rate.
const maxGenerationSize = 1 << 15

// digestCache holds the last maxGenerationSize to twice as many digests.
type digestCache struct {
	mutex             sync.Mutex
	current, previous map[protocol.Hash]struct{}
}

func (c *digestCache) contains(digest protocol.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCurrent := c.current[digest]
	_, isPrevious := c.previous[digest]
	return isCurrent || isPrevious
}

func (c *digestCache) add(digest protocol.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == maxGenerationSize {
		c.current, c.previous = map[protocol.Hash]struct{}{}, c.current
	}
	c.current[digest] = struct{}{}
}

// Verifier checks the signatures of many transactions at once. It is not safe for concurrent use.
type Verifier struct {
	network    protocol.NetworkID
	batch      identity.BatchVerifier
	addedCount int
	batched    []batchedTransaction
	buffer     []byte
}

type batchedTransaction struct {
	index  int
	signer identity.PublicKey
	digest protocol.Hash
}

// NewVerifier returns a verifier for one call of Verify.
func NewVerifier(network protocol.NetworkID) *Verifier {
	return &Verifier{network: network, batch: identity.NewBatchVerifier(signerKeys)}
}

// Add takes a transaction and the result of its Decode.
func (v *Verifier) Add(transaction *apiv1.Transaction, decoded Checked) {
	v.buffer = append(append(v.buffer[:0], v.network[:]...), decoded.Signer[:]...)
	v.buffer = append(protowire.AppendBytes(v.buffer, transaction.Signature), transaction.Body...)
	if digest := sha256.Sum256(v.buffer); !verifiedDigests.contains(digest) {
		v.batch.Add(decoded.Signer, transactionDomain, v.network, transaction.Body, transaction.Signature)
		v.batched = append(v.batched, batchedTransaction{v.addedCount, decoded.Signer, digest})
	}
	v.addedCount++
}

// Verify returns nil or a *Rejection for each transaction, in the order of Add.
func (v *Verifier) Verify() []error {
	errs := make([]error, v.addedCount)
	for position, isValid := range v.batch.Verify() {
		if added := v.batched[position]; isValid {
			verifiedDigests.add(added.digest)
		} else {
			errs[added.index] = Reject(BadSignature, "signature does not verify for signer %s on network %s", added.signer, v.network)
		}
	}
	return errs
}
