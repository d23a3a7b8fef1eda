package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// A batch leaves when it is full, or holds one in pipelineDepth of the client's running submissions. So a lone caller never
	// waits, and callers that one response has released together also return together.
	pipelineDepth = 2
	// maxBatchDelay bounds the wait for them.
	maxBatchDelay = time.Millisecond
	// fullBatchSize is large enough to amortize a request and a signature. Larger batches would move through
	// the node's stages one after another instead of overlapping (journal/ledger-throughput.md).
	fullBatchSize = 2 * transaction.MaxSharingCount
	// maxBatchesInFlight sustains 100,000 transactions a second at a round trip of 40 ms.
	maxBatchesInFlight = 64
	// batchFramingBytes bounds the tag and length that precede one transaction in a request.
	batchFramingBytes = 8
)

// outgoingTransaction is either signed, or has a signer and an encoded body until its batch is known.
type outgoingTransaction struct {
	signed *apiv1.Transaction
	signer PrivateKey
	body   []byte
}

func (t outgoingTransaction) getSize() int {
	if t.signer.IsZero() {
		return t.signed.SizeVT()
	}
	return len(t.body) + transaction.EnvelopeSize + transaction.MaxPathSize + 2*binary.MaxVarintLen32
}

// submission is one caller's attempt to submit one transaction.
type submission struct {
	outgoingTransaction
	size             int
	timeout          time.Duration
	knownRecordCount uint64
	// canceled is closed when the caller has left.
	canceled <-chan struct{}
	// done is closed after sent and acknowledgement, or err, are set.
	done            chan struct{}
	sent            *apiv1.Transaction
	acknowledgement *apiv1.Acknowledgement
	err             error
	// wasSent is true if a connection to the node existed for this submission's batch.
	wasSent atomic.Bool
}

// batchSubmitter queues the submissions for one node. The queue holds one element for each waiting caller.
type batchSubmitter struct {
	// acceptsSharedSignatures is from the node's last response.
	acceptsSharedSignatures atomic.Bool

	mutex         sync.Mutex
	queue         []*submission
	inFlightCount int
	// timer is set while the queue waits for further submissions.
	timer *time.Timer
}

// submitToNode sends request in the next batch. ctx does not bound the batch, which other callers share.
func (c *Client) submitToNode(ctx context.Context, n *nodeConnection, request *submission) (*apiv1.Acknowledgement, error) {
	request.canceled, request.done = ctx.Done(), make(chan struct{})
	n.submitter.mutex.Lock()
	n.submitter.queue = append(n.submitter.queue, request)
	c.startBatchesLocked(n, c.getMinBatchSize())
	n.submitter.mutex.Unlock()
	select {
	case <-request.done:
		return request.acknowledgement, request.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// startBatchesLocked sends the queue while it holds at least minSize submissions.
func (c *Client) startBatchesLocked(n *nodeConnection, minSize int) {
	s := &n.submitter
	for len(s.queue) >= minSize && s.inFlightCount < maxBatchesInFlight {
		if batch := s.takeBatchLocked(); len(batch) > 0 {
			s.inFlightCount++
			go c.completeBatch(n, batch)
		}
	}
	if len(s.queue) == 0 && s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	} else if len(s.queue) > 0 && s.inFlightCount < maxBatchesInFlight && s.timer == nil {
		s.timer = time.AfterFunc(maxBatchDelay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.timer = nil
			c.startBatchesLocked(n, 1)
		})
	}
}

func (c *Client) getMinBatchSize() int {
	return min(1+int(c.submissionCount.Load())/pipelineDepth, fullBatchSize)
}

func (c *Client) completeBatch(n *nodeConnection, batch []*submission) {
	acknowledgements, err := c.sendBatch(n, batch)
	n.submitter.mutex.Lock()
	n.submitter.inFlightCount--
	if err != nil && getFinalError(err) == nil {
		// The queued callers fail over now instead of waiting for a timeout of their own.
		batch, n.submitter.queue = append(batch, n.submitter.queue...), nil
	}
	c.startBatchesLocked(n, c.getMinBatchSize())
	n.submitter.mutex.Unlock()
	for index, request := range batch {
		if request.err = err; err == nil {
			request.acknowledgement = acknowledgements[index]
		}
		close(request.done)
	}
}

func (c *Client) sendBatch(n *nodeConnection, batch []*submission) ([]*apiv1.Acknowledgement, error) {
	var timeout time.Duration
	for _, element := range batch {
		timeout = max(timeout, element.timeout)
	}
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		for _, element := range batch {
			element.wasSent.Store(true)
		}
	}})
	sharesSignatures := n.submitter.acceptsSharedSignatures.Load()
	request := c.signBatch(batch, sharesSignatures)
	for index, element := range batch {
		element.sent, request.KnownRecordCount = request.Transactions[index], max(request.KnownRecordCount, element.knownRecordCount)
	}
	response, err := n.getService().Submit(ctx, request)
	if err != nil {
		return nil, err
	}
	if n.submitter.acceptsSharedSignatures.Store(response.AcceptsSharedSignatures); sharesSignatures && !response.AcceptsSharedSignatures {
		return nil, errors.New("the node no longer accepts shared signatures") // The ledger was restored to earlier rules.
	}
	if len(response.Acknowledgements) != len(batch) {
		return nil, fmt.Errorf("response has %d acknowledgements, expected %d", len(response.Acknowledgements), len(batch))
	}
	return response.Acknowledgements, nil
}

func (c *Client) signBatch(batch []*submission, sharesSignatures bool) *apiv1.SubmitRequest {
	signed, indexesBySigner := make([]*apiv1.Transaction, len(batch)), map[PublicKey][]int{}
	for index, element := range batch {
		switch {
		case element.signer.IsZero():
			signed[index] = element.signed
		case sharesSignatures:
			indexesBySigner[element.signer.Public()] = append(indexesBySigner[element.signer.Public()], index)
		default:
			signed[index] = transaction.SignEncoded(element.signer, c.networkID, element.body)
		}
	}
	for _, signerIndexes := range indexesBySigner {
		for indexes := range slices.Chunk(signerIndexes, transaction.MaxSharingCount) {
			bodies := make([][]byte, len(indexes))
			for position, index := range indexes {
				bodies[position] = batch[index].body
			}
			for position, shared := range transaction.SignShared(batch[indexes[0]].signer, c.networkID, bodies) {
				signed[indexes[position]] = shared
			}
		}
	}
	return &apiv1.SubmitRequest{Transactions: signed}
}

// takeBatchLocked removes the next batch from the queue.
func (s *batchSubmitter) takeBatchLocked() (batch []*submission) {
	for batchBytes := 0; len(s.queue) > 0 && len(batch) < fullBatchSize; s.queue = s.queue[1:] {
		request := s.queue[0]
		select {
		case <-request.canceled:
			continue
		default:
		}
		if batchBytes += request.size + batchFramingBytes; batchBytes > rpc.MaxRequestBytes {
			break
		}
		batch = append(batch, request)
	}
	if len(s.queue) == 0 {
		s.queue = nil
	}
	return batch
}
