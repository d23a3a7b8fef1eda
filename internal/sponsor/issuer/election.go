package issuer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// maxHopCount lets a request pass one issuer between its first one and the counter, and ends a loop between two that disagree.
const maxHopCount = 2

// counterChoice is the issuer that this one takes for the counter.
type counterChoice struct {
	// address is empty for this issuer.
	address  string
	chosenAt protocol.Timestamp
}

// election is an issuer's view of who counts. The counter is the first issuer that answers and has the ledger, or else
// the first that answers. Two may count at once for a while; see findUnheardIssuer and withholding.NewBatches.
type election struct {
	// counter is nil before the first election.
	counter atomic.Pointer[counterChoice]
	// due holds a token after a request to the counter has failed.
	due chan struct{}
	// connectedAt is when the issuer last saw that it has the ledger, or nil.
	connectedAt atomic.Pointer[time.Time]
	// silentSince is when the counter first left a status call unanswered, or zero. Only electCounter uses it.
	silentSince time.Time
	// heardAt maps an issuer's index to the protocol.Timestamp of its last ticket events.
	heardAt sync.Map
}

// hasLedger outlasts a failover among the ledger's nodes, because a counter that resigns forgets its subscribers.
func (i *Issuer) hasLedger() bool {
	if i.config.View.IsConnected() {
		i.election.connectedAt.Store(new(time.Now()))
	}
	connectedAt := i.election.connectedAt.Load()
	return connectedAt != nil && time.Since(*connectedAt) < 2*i.getTickTimeout()
}

// GetIssuerStatus implements the RPC of that name.
func (i *Issuer) GetIssuerStatus(ctx context.Context, _ *apiv1.GetIssuerStatusRequest) (*apiv1.GetIssuerStatusResponse, error) {
	if err := i.authenticatePeer(ctx); err != nil {
		return nil, err
	}
	return &apiv1.GetIssuerStatusResponse{LedgerConnected: i.hasLedger()}, nil
}

// followCounter repeats the election at each tick, and after a failure, until ctx ends.
func (i *Issuer) followCounter(ctx context.Context) {
	for retry.Sleep(ctx, resendInterval) == nil {
		select {
		case <-i.election.due:
		case <-time.After(traffic.GetTickInterval(i.epochLength) - resendInterval):
		case <-ctx.Done():
		}
		if i.electCounter(ctx); i.counter.NeedsReported() && i.config.View.IsConnected() {
			i.readTraffic(ctx, nil)
		}
	}
}

func (i *Issuer) electCounter(ctx context.Context) {
	address, silentAddresses := i.findCounter(ctx, i.getRoutes().getIssuerAddresses())
	current := i.election.counter.Load()
	isSilent := current != nil && slices.Contains(silentAddresses, current.address)
	if i.election.keepsSilentCounter(isSilent, i.events.getLength(), 2*i.getTickTimeout()) || ctx.Err() != nil || current != nil && current.address == address {
		return
	}
	i.election.silentSince = time.Time{}
	i.counter.SetCounting(address == "", i.getTime())
	i.election.counter.Store(&counterChoice{address, i.getTime()})
	if notify(i.events.added); address == "" {
		i.config.Logger.Info("this issuer counts the sponsor's audiences")
	} else {
		i.config.Logger.Info("another issuer counts the sponsor's audiences", "address", address)
	}
}

// keepsSilentCounter outlasts a saturated link for timeout, because a temporary counter's grants stay uncounted until their
// renewal. The counter's host may have died instead, so it ends while the queue can still cover the change.
func (e *election) keepsSilentCounter(isSilent bool, queuedEventCount int, timeout time.Duration) bool {
	if !isSilent {
		e.silentSince = time.Time{}
	} else if e.silentSince.IsZero() {
		e.silentSince = time.Now()
	}
	return isSilent && time.Since(e.silentSince) < timeout && queuedEventCount < maxQueuedEvents/2
}

// findCounter returns the empty address for this issuer. One that is not among addresses comes last. silentAddresses has those
// before the result whose error is a silence.
func (i *Issuer) findCounter(ctx context.Context, addresses []string) (_ string, silentAddresses []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ownIndex, own := min(i.config.ShardIndex, len(addresses)), &apiv1.GetIssuerStatusResponse{LedgerConnected: i.hasLedger()}
	if addresses = slices.Concat(addresses[:ownIndex], []string{""}, addresses[min(ownIndex+1, len(addresses)):]); own.LedgerConnected {
		addresses = addresses[:ownIndex+1]
	}
	type answer struct {
		status *apiv1.GetIssuerStatusResponse
		err    error
	}
	answers := make([]chan answer, len(addresses))
	for index, address := range addresses {
		answers[index] = make(chan answer, 1)
		go func() {
			result := answer{status: own}
			if address != "" {
				result.status, result.err = issuerclient.Call(ctx, i.config.Peers, i.getPeer(address), apiv1connect.IssuerServiceClient.GetIssuerStatus, new(apiv1.GetIssuerStatusRequest))
			}
			answers[index] <- result
		}()
	}
	firstIndex := ownIndex
	for index, results := range answers {
		switch result := <-results; {
		case result.status.GetLedgerConnected():
			return addresses[index], silentAddresses
		case result.err == nil:
			firstIndex = min(firstIndex, index)
		case isSilence(result.err):
			silentAddresses = append(silentAddresses, addresses[index])
		}
	}
	return addresses[firstIndex], silentAddresses
}

// isSilence reports whether an overload can explain err. It breaks connections too, and the next dial shows whether the process has stopped.
func isSilence(err error) bool {
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded || overload.FindRefusal(err) != nil {
		return true
	}
	operation, isNetwork := errors.AsType[*net.OpError](err)
	return !connect.IsWireError(err) && !errors.Is(err, issuerclient.ErrUntrusted) && (!isNetwork || operation.Op != "dial")
}

// callCounter calls serve if this issuer counts. Otherwise it adds 1 to hopCount, which is a field of request, and sends that to the counter.
func callCounter[Request, Response any](ctx context.Context, i *Issuer, request *Request, hopCount *uint32,
	method func(apiv1connect.IssuerServiceClient, context.Context, *Request) (*Response, error), serve func() (*Response, error),
) (*Response, error) {
	counter := i.election.counter.Load()
	switch {
	case counter != nil && counter.address == "":
		return serve()
	case counter == nil || *hopCount >= maxHopCount:
		notify(i.election.due)
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the sponsor's issuers have not agreed on a counter"))
	}
	*hopCount++
	response, err := issuerclient.Call(ctx, i.config.Peers, i.getPeer(counter.address), method, request)
	if refusal, isConnect := errors.AsType[*connect.Error](err); isConnect && connect.IsWireError(err) {
		return nil, connect.NewError(refusal.Code(), errors.New(refusal.Message()))
	} else if err != nil {
		notify(i.election.due)
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("the counter at %s has not answered: %s", counter.address, err.Error()))
	}
	return response, nil
}

// CountTicketEvents implements the RPC of that name.
func (i *Issuer) CountTicketEvents(ctx context.Context, request *apiv1.CountTicketEventsRequest) (*apiv1.CountTicketEventsResponse, error) {
	if err := i.authenticatePeer(ctx); err != nil {
		return nil, err
	}
	return i.passEvents(ctx, request)
}

func (i *Issuer) passEvents(ctx context.Context, request *apiv1.CountTicketEventsRequest) (*apiv1.CountTicketEventsResponse, error) {
	return callCounter(ctx, i, request, &request.HopCount, apiv1connect.IssuerServiceClient.CountTicketEvents, func() (*apiv1.CountTicketEventsResponse, error) {
		i.election.heardAt.Store(int(request.GetIssuerIndex()), i.getTime())
		return i.counter.CountTicketEvents(request, i.getRoutes().Routes), nil
	})
}

// findUnheardIssuer returns the index of an issuer that reaches the ledger and not this counter, or -1. The counts then
// lack that issuer's subscribers. One that has stopped sends no heartbeat either, and holds up nothing.
func (i *Issuer) findUnheardIssuer(heartbeatsMs []int64) int {
	for index, heartbeatMs := range heartbeatsMs {
		stored, _ := i.election.heardAt.Load(index)
		heardAt, _ := stored.(protocol.Timestamp)
		if index != i.config.ShardIndex && protocol.Timestamp(heartbeatMs).Sub(max(heardAt, i.election.counter.Load().chosenAt)) > 2*i.getTickTimeout() {
			return index
		}
	}
	return -1
}
