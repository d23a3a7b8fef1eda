package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// requestKey is the truncated hash of a signer and a request ID.
type requestKey [16]byte

type requestEntry struct {
	actionHash   uint64
	expirySecond int64
	result       *apiv1.TransactionResult // Nil for the empty result, which most transactions have.
	// isExtensionUnpaid is true when no fee paid for expirySecond.
	isExtensionUnpaid bool
}

// requestWindow remembers each transaction's result until the transaction expires. At the ledger's full rate it holds
// millions of requests, so its bulk contains no pointer for the garbage collector to follow, and is append-only,
// which lets a snapshot share it instead of copying it.
type requestWindow struct {
	locations map[requestKey]requestLocation
	// buckets ascend by second. A request whose expiry was extended also remains in its earlier bucket, which
	// locations then no longer names.
	buckets []requestBucket
}

type requestLocation struct {
	expirySecond int64
	index        int
}

// requestBucket holds the requests that expire within one second, in the order of their arrival.
type requestBucket struct {
	expirySecond int64
	requests     []storedRequest
	results      []*apiv1.TransactionResult
}

type storedRequest struct {
	key        requestKey
	actionHash uint64
	// resultNumber is 1 plus an index into results, or 0 for the empty result.
	resultNumber      uint32
	isExtensionUnpaid bool
}

func newRequestWindow() requestWindow {
	return requestWindow{locations: make(map[requestKey]requestLocation)}
}

func getRequestKey(signer identity.PublicKey, requestID []byte) requestKey {
	var preimage [len(signer) + transaction.RequestIDSize]byte
	copy(preimage[copy(preimage[:], signer[:]):], requestID)
	digest := sha256.Sum256(preimage[:])
	return requestKey(digest[:len(requestKey{})])
}

// hashAction leaves out the expiry, so that a client may sign its retry anew. 64 bits suffice, because a
// collision can only confuse the signer's own requests.
func hashAction(body *apiv1.TransactionBody) uint64 {
	encoded, _ := (&apiv1.TransactionBody{Action: body.Action}).MarshalVT()
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:])
}

func (e requestEntry) getResult() *apiv1.TransactionResult {
	if e.result == nil {
		return new(apiv1.TransactionResult)
	}
	result := e.result.CloneVT()
	if result.RejectionCode != 0 && result.RejectionReason == "" {
		result.RejectionReason = "an earlier copy of this request was rejected, and this node has only the code"
	}
	return result
}

func (e requestEntry) getRepeatResult(repeat *apiv1.TransactionBody, actionHash uint64) *apiv1.TransactionResult {
	if actionHash != e.actionHash {
		return transaction.NewRejectedResult(transaction.Reject(transaction.Conflict,
			"request_id %x was already used for a different action", repeat.RequestId))
	}
	return e.getResult()
}

func getExpirySecond(expiresAtMs int64) int64 { return expiresAtMs / 1000 }

func (w *requestWindow) findBucket(expirySecond int64) (index int, exists bool) {
	return slices.BinarySearchFunc(w.buckets, expirySecond, func(bucket requestBucket, second int64) int {
		return cmp.Compare(bucket.expirySecond, second)
	})
}

func (w *requestWindow) find(key requestKey) (entry requestEntry, exists bool) {
	location, exists := w.locations[key]
	if !exists {
		return requestEntry{}, false
	}
	bucketIndex, _ := w.findBucket(location.expirySecond)
	return w.buckets[bucketIndex].getEntry(location.index), true
}

func (b *requestBucket) getEntry(index int) requestEntry {
	stored := b.requests[index]
	entry := requestEntry{actionHash: stored.actionHash, expirySecond: b.expirySecond, isExtensionUnpaid: stored.isExtensionUnpaid}
	if stored.resultNumber > 0 {
		entry.result = b.results[stored.resultNumber-1]
	}
	return entry
}

func (w *requestWindow) insert(key requestKey, entry requestEntry) {
	bucketIndex, exists := w.findBucket(entry.expirySecond)
	if !exists {
		w.buckets = slices.Insert(w.buckets, bucketIndex, requestBucket{expirySecond: entry.expirySecond})
	}
	bucket, stored := &w.buckets[bucketIndex], storedRequest{key: key, actionHash: entry.actionHash, isExtensionUnpaid: entry.isExtensionUnpaid}
	if entry.result != nil {
		bucket.results = append(bucket.results, entry.result)
		stored.resultNumber = uint32(len(bucket.results))
	}
	if len(bucket.requests) == cap(bucket.requests) { // append would copy a large bucket five times over.
		bucket.requests = slices.Grow(bucket.requests, len(bucket.requests))
	}
	w.locations[key] = requestLocation{expirySecond: entry.expirySecond, index: len(bucket.requests)}
	bucket.requests = append(bucket.requests, stored)
}

// removeExpired drops the entries of every second that ended by nowMs.
func (w *requestWindow) removeExpired(nowMs int64) {
	expiredCount, _ := w.findBucket(getExpirySecond(nowMs))
	for _, bucket := range w.buckets[:expiredCount] {
		for _, stored := range bucket.requests {
			if w.locations[stored.key].expirySecond == bucket.expirySecond {
				delete(w.locations, stored.key)
			}
		}
	}
	w.buckets = slices.Delete(w.buckets, 0, expiredCount)
}

// collectExtendedKeys returns the requests that remain in an earlier bucket. An extension since the last seal is among them.
func (w *requestWindow) collectExtendedKeys() map[requestKey]bool {
	keys := map[requestKey]bool{}
	for _, bucket := range w.buckets {
		for _, stored := range bucket.requests {
			if w.locations[stored.key].expirySecond != bucket.expirySecond {
				keys[stored.key] = true
			}
		}
	}
	return keys
}

// captureBuckets returns the present content, which later insertions and expiries do not modify.
func (w *requestWindow) captureBuckets() []requestBucket { return slices.Clone(w.buckets) }
