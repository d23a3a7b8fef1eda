package verifier

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
)

// signatureBatchSize makes the batch's one pairing check about 3% of its cost.
const signatureBatchSize = 128

// signatureChecker verifies threshold signatures in parallel batches, behind the replay.
type signatureChecker struct {
	scheme  beacon.Scheme
	workers errgroup.Group

	// All checkpoints of batch have the same public key.
	batch []queuedCheckpoint

	mutex      sync.Mutex
	firstError *RecordError
}

type queuedCheckpoint struct {
	checkpoint            *apiv1.LedgerCheckpoint
	firstIndex, lastIndex uint64
}

func newSignatureChecker(scheme beacon.Scheme, concurrency int) *signatureChecker {
	checker := &signatureChecker{scheme: scheme}
	checker.workers.SetLimit(concurrency)
	return checker
}

// add queues the signature of checkpoint, which authenticates the records from firstIndex to lastIndex. The
// replay must have computed checkpoint, because its public key is trusted.
func (c *signatureChecker) add(checkpoint *apiv1.LedgerCheckpoint, firstIndex, lastIndex uint64) {
	if len(c.batch) > 0 && !bytes.Equal(c.batch[0].checkpoint.PublicKey, checkpoint.PublicKey) {
		c.startBatch()
	}
	c.batch = append(c.batch, queuedCheckpoint{checkpoint: checkpoint, firstIndex: firstIndex, lastIndex: lastIndex})
	if len(c.batch) == signatureBatchSize {
		c.startBatch()
	}
}

func (c *signatureChecker) startBatch() {
	if len(c.batch) == 0 {
		return
	}
	publicKey, batch := c.batch[0].checkpoint.PublicKey, c.batch
	c.batch = nil
	c.workers.Go(func() error {
		signed := make([]beacon.SignedMessage, len(batch))
		for index, queued := range batch {
			signed[index] = beacon.SignedMessage{Message: c.scheme.EncodeCheckpointMessage(queued.checkpoint), Signature: queued.checkpoint.Signature}
		}
		if index, err := c.scheme.VerifyBatch(publicKey, signed, rand.Reader); err != nil {
			c.recordFailure(batch[index], err)
		}
		return nil
	})
}

func (c *signatureChecker) recordFailure(queued queuedCheckpoint, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.firstError == nil || queued.firstIndex < c.firstError.Index {
		err = fmt.Errorf("beacon round %d does not sign these records: %w", queued.checkpoint.Round, err)
		c.firstError = &RecordError{Index: queued.firstIndex, LastIndex: queued.lastIndex, Err: err}
	}
}

// getFirstError returns the earliest failure so far.
func (c *signatureChecker) getFirstError() *RecordError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.firstError
}

// finish checks every queued signature and returns the earliest failure.
func (c *signatureChecker) finish() *RecordError {
	c.startBatch()
	_ = c.workers.Wait() // Workers report through recordFailure.
	return c.getFirstError()
}
