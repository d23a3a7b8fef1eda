package issuerclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

const (
	// MaxTicketsPerRequest bounds the requests of one IssueTickets call.
	MaxTicketsPerRequest = 128
	// maxWatchlistBytes is below an issuer's limit for one request.
	maxWatchlistBytes = 100 << 10
	// batchDelay follows each call until the first request is full, so that a watchlist is one request and not a datagram and several more.
	batchDelay = time.Millisecond
)

// ticketBatcher has one IssueTickets call in flight to an issuer. The requests that arrive meanwhile form the next ones.
type ticketBatcher struct {
	mutex     sync.Mutex
	waiting   []*ticketCall
	isSending bool
	// startTimer starts the sending.
	startTimer *time.Timer
	// hasFinished is true once no call has been left to send.
	hasFinished atomic.Bool
}

// ticketCall is one subscription's request. result or err is set before done is closed.
type ticketCall struct {
	ctx     context.Context //nolint:containedctx // The batch that takes the request ends once all of its callers have left.
	request *apiv1.IssueTicketRequest
	result  *apiv1.TicketResult
	err     error
	done    chan struct{}
}

// requestTicket sends request together with those of the pool's other subscriptions.
func (p *Pool) requestTicket(ctx context.Context, issuer Issuer, request *apiv1.IssueTicketRequest) (*apiv1.TicketResult, error) {
	call, batcher := &ticketCall{ctx: ctx, request: request, done: make(chan struct{})}, &p.getConnection(issuer).tickets
	batcher.mutex.Lock()
	if batcher.waiting = append(batcher.waiting, call); !batcher.isSending {
		batcher.isSending, batcher.startTimer = true, time.AfterFunc(batchDelay, func() { p.sendBatches(issuer, batcher) })
	} else if len(batcher.waiting) < MaxTicketsPerRequest && batcher.startTimer.Stop() {
		batcher.startTimer.Reset(batchDelay)
	}
	batcher.mutex.Unlock()
	select {
	case <-call.done:
		return call.result, call.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// sendBatches fails the waiting calls together with a batch that fails as a whole, so that a dead issuer costs all of them one timeout.
func (p *Pool) sendBatches(issuer Issuer, batcher *ticketBatcher) {
	for batch := batcher.takeBatch(); len(batch) > 0; batch = batcher.takeBatch() {
		results, isAbandoned, err := p.sendBatch(issuer, batch)
		if err != nil && !isAbandoned && !connect.IsWireError(err) {
			batcher.mutex.Lock()
			batch, batcher.waiting = slices.Concat(batch, batcher.waiting), nil
			batcher.mutex.Unlock()
		}
		for index, call := range batch {
			if call.err = err; err == nil {
				call.result = results[index]
			}
			close(call.done)
		}
	}
	// Most clients join once, and their idle connections would be most of an issuer's memory.
	if !issuer.IsRenewal && !batcher.hasFinished.Swap(true) {
		p.getConnection(issuer).http.CloseIdleConnections()
	}
}

// takeBatch ends the sending if it returns no call.
func (b *ticketBatcher) takeBatch() (batch []*ticketCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for size := 0; len(b.waiting) > 0 && len(batch) < MaxTicketsPerRequest; b.waiting = b.waiting[1:] {
		if call := b.waiting[0]; call.ctx.Err() == nil {
			if size += call.request.SizeVT(); size > maxWatchlistBytes && len(batch) > 0 {
				break
			}
			batch = append(batch, call)
		}
	}
	if b.isSending = len(batch) > 0; len(b.waiting) == 0 {
		b.waiting = nil
	}
	return batch
}

func (p *Pool) sendBatch(issuer Issuer, batch []*ticketCall) (results []*apiv1.TicketResult, isAbandoned bool, err error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(batch[0].ctx))
	defer cancel()
	request := &apiv1.IssueTicketsRequest{WireVersion: ticket.WireVersion}
	var leftCount atomic.Int64
	for _, call := range batch {
		request.Requests = append(request.Requests, call.request)
		defer context.AfterFunc(call.ctx, func() {
			if leftCount.Add(1) == int64(len(batch)) {
				cancel()
			}
		})()
	}
	response, err := p.issueTickets(ctx, issuer, request)
	if err == nil && len(response.GetResults()) != len(batch) {
		err = fmt.Errorf("the response has %d results for %d requests", len(response.GetResults()), len(batch))
	}
	return response.GetResults(), ctx.Err() != nil, err
}
