package client

import (
	"context"
	"fmt"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

const (
	// Transactions that arrive while maxPartialBatches are in flight wait and share the next request, so batching adds
	// no delay under light load.
	maxPartialBatches = 2
	// fullBatchSize is large enough to amortize a request and a batch verification. Larger batches would move through
	// the node's stages one after another instead of overlapping (journal/ledger-throughput.md).
	fullBatchSize = 64
	// maxFullBatches sustains 100,000 transactions a second at a round trip of 40 ms.
	maxFullBatches = 64
	// batchFramingBytes bounds the tag and length that precede one transaction in a request.
	batchFramingBytes = 8
)

// submission is one caller's attempt to submit one transaction.
type submission struct {
	transaction *apiv1.Transaction
	size        int
	timeout     time.Duration
	// canceled is closed when the caller has left.
	canceled <-chan struct{}
	// done is closed after acknowledgement or err is set.
	done            chan struct{}
	acknowledgement *apiv1.Acknowledgement
	err             error
	// wasSent is true if a connection to the node existed for this submission's batch.
	wasSent atomic.Bool
}

// batchSubmitter queues the submissions for one node. The queue holds one element for each waiting caller.
type batchSubmitter struct {
	mutex         sync.Mutex
	queue         []*submission
	inFlightCount int
}

// submit sends request in the next batch. lifetime bounds the batch, which other callers share.
func (n *nodeConnection) submit(ctx, lifetime context.Context, request *submission) (*apiv1.Acknowledgement, error) {
	request.canceled, request.done = ctx.Done(), make(chan struct{})
	n.submitter.mutex.Lock()
	n.submitter.queue = append(n.submitter.queue, request)
	n.startBatchesLocked(lifetime)
	n.submitter.mutex.Unlock()
	select {
	case <-request.done:
		return request.acknowledgement, request.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *nodeConnection) startBatchesLocked(lifetime context.Context) {
	for batch := n.submitter.takeBatchLocked(); len(batch) > 0; batch = n.submitter.takeBatchLocked() {
		n.submitter.inFlightCount++
		go n.completeBatch(lifetime, batch)
	}
}

func (n *nodeConnection) completeBatch(lifetime context.Context, batch []*submission) {
	acknowledgements, err := n.sendBatch(lifetime, batch)
	n.submitter.mutex.Lock()
	n.submitter.inFlightCount--
	if err != nil && getFinalError(err) == nil {
		// The queued callers fail over now instead of waiting for a timeout of their own.
		batch, n.submitter.queue = append(batch, n.submitter.queue...), nil
	}
	n.startBatchesLocked(lifetime)
	n.submitter.mutex.Unlock()
	for index, request := range batch {
		if request.err = err; err == nil {
			request.acknowledgement = acknowledgements[index]
		}
		close(request.done)
	}
}

func (n *nodeConnection) sendBatch(lifetime context.Context, batch []*submission) ([]*apiv1.Acknowledgement, error) {
	request := &apiv1.SubmitRequest{Transactions: make([]*apiv1.Transaction, len(batch))}
	var timeout time.Duration
	for index, element := range batch {
		request.Transactions[index], timeout = element.transaction, max(timeout, element.timeout)
	}
	ctx, cancel := context.WithTimeout(lifetime, timeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		for _, element := range batch {
			element.wasSent.Store(true)
		}
	}})
	response, err := n.getService().Submit(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Acknowledgements) != len(batch) {
		return nil, fmt.Errorf("response has %d acknowledgements, expected %d", len(response.Acknowledgements), len(batch))
	}
	return response.Acknowledgements, nil
}

// takeBatchLocked removes the next batch from the queue, or nothing when that batch must wait.
func (s *batchSubmitter) takeBatchLocked() (batch []*submission) {
	if s.inFlightCount >= maxFullBatches || s.inFlightCount >= maxPartialBatches && len(s.queue) < fullBatchSize {
		return nil
	}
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
