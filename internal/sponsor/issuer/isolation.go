package issuer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// GetIssuerStatus implements the RPC of that name.
func (i *Issuer) GetIssuerStatus(ctx context.Context, request *apiv1.GetIssuerStatusRequest) (*apiv1.GetIssuerStatusResponse, error) {
	if err := i.authenticatePeer(ctx); err != nil {
		return nil, err
	}
	i.probeTimes.Store(int(request.GetIssuerIndex()), time.Now())
	return &apiv1.GetIssuerStatusResponse{LedgerConnected: i.config.View.IsConnected()}, nil
}

// probePeers asks the other issuers for their status at each tick without the ledger, until ctx ends. Before rules 3 they
// cannot weigh this one's receipts.
func (i *Issuer) probePeers(ctx context.Context) {
	for range traffic.IterateTicks(ctx, i.epochLength) {
		var connected []string
		if routes := i.getRoutes(); !i.config.View.IsConnected() && routes.Status.GetRulesVersion() >= 3 {
			connected = i.findConnectedPeers(ctx, routes.getIssuerAddresses())
		}
		i.connectedPeers.Store(&connected)
	}
}

func (i *Issuer) findConnectedPeers(ctx context.Context, addresses []string) (connected []string) {
	var calls sync.WaitGroup
	request := &apiv1.GetIssuerStatusRequest{IssuerIndex: uint32(i.config.ShardIndex)}
	responses := make([]*apiv1.GetIssuerStatusResponse, len(addresses))
	for index, address := range addresses {
		if index != i.config.ShardIndex {
			calls.Go(func() { // A failed call leaves nil.
				responses[index], _ = issuerclient.Call(ctx, i.config.Peers, i.getPeer(address), apiv1connect.IssuerServiceClient.GetIssuerStatus, request)
			})
		}
	}
	calls.Wait()
	for index, response := range responses {
		if response.GetLedgerConnected() {
			connected = append(connected, addresses[index])
		}
	}
	return connected
}

// listSubstitutes returns the addresses of the issuers that have the ledger while this one does not.
func (i *Issuer) listSubstitutes() []string {
	if connected := i.connectedPeers.Load(); connected != nil && !i.config.View.IsConnected() {
		return *connected
	}
	return nil
}

// isSubstituteFor reports whether this issuer has the ledger, and the one with issuerIndex still probes it.
func (i *Issuer) isSubstituteFor(issuerIndex int) bool {
	probedAt, hasProbed := i.probeTimes.Load(issuerIndex)
	return hasProbed && time.Since(probedAt.(time.Time)) < 2*i.getTickTimeout() && i.config.View.IsConnected()
}

// checkIsolation refuses receipts and claims while the ledger runs without this issuer, because they could expire here.
func (i *Issuer) checkIsolation() error {
	if substitutes := i.listSubstitutes(); len(substitutes) > 0 {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("this issuer cannot reach the ledger, and issuer %s can", substitutes[0]))
	}
	return nil
}

// hasRefusedRedirect reports whether subscriber has failed to reach a substitute, so that its receipts can only wait here.
func (t *audienceTable) hasRefusedRedirect(stream protocol.StreamID, subscriber identity.PublicKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a := t.audiences[stream]
	return a != nil && a.leases[subscriber] != nil && a.leases[subscriber].refusedRedirect
}
