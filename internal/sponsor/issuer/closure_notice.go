package issuer

import (
	"context"
	"errors"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// notifyRelays states a confirmed closure to the relays of route, which may have lost the ledger before it. They could
// otherwise prove no end to a subscriber. Each call repeats the notices that have failed. route must not come from a request.
func (i *Issuer) notifyRelays(ctx context.Context, closed *closedStream, route *apiv1.StreamRoute) {
	for _, relay := range route.GetRelays() {
		if _, isNotified := closed.notifiedRelays.LoadOrStore(relay.GetRelayId(), true); isNotified || relay.GetRelayId() == 0 {
			continue
		}
		go func() {
			if err := i.sendClosureNotice(context.WithoutCancel(ctx), route, relay); err != nil {
				i.config.Logger.Debug("cannot state a closure to a relay", "stream", closed.id, "relay", relay.GetRelayId(), "error", err)
				closed.notifiedRelays.Delete(relay.GetRelayId())
			}
		}()
	}
}

// sendClosureNotice returns nil after any answer, because a relay that knows of the closure may refuse the stream.
func (i *Issuer) sendClosureNotice(ctx context.Context, route *apiv1.StreamRoute, relay *apiv1.RelayEndpoint) error {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	certificate, err := transport.NewCertificate(i.config.ServiceKey)
	if err != nil {
		return err
	}
	connection, err := relayclient.Dial(ctx, i.config.Dial, relay, certificate)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	if err = connection.WriteControl(wire.TypeProofExchange, &apiv1.ProofExchange{StreamId: route.GetStreamId(), StreamClosed: true}); err == nil {
		_, err = connection.ReadFrame()
	}
	if _, isRefusal := errors.AsType[*relayclient.CloseError](err); isRefusal {
		return nil
	}
	return err
}
