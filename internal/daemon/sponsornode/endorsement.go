package sponsornode

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// endorsementRequestInterval also gives the ledger time to answer first.
const endorsementRequestInterval = time.Second

// recoverEndorsement lets a daemon whose cache is older than its endorsement serve while the ledger is down. Subscribers
// need the endorsement to trust a new service key, and every relay that accepts the key's tickets has it.
func (d *daemon) recoverEndorsement(ctx context.Context) {
	for retry.Sleep(ctx, endorsementRequestInterval) == nil {
		snapshot := d.view.GetSnapshot()
		if !snapshot.LacksEndorsement(d.config.ServiceKey.Public().Bytes()) {
			return
		}
		var requests errgroup.Group
		for _, route := range snapshot.Routes { // The iteration starts at a random route.
			for _, relay := range ticket.ListRelays(route, 0) {
				requests.Go(func() error { return d.adoptEndorsement(ctx, route, relay) })
			}
			break
		}
		if err := requests.Wait(); d.view.GetSnapshot() == snapshot {
			d.config.Logger.Warn("neither the ledger nor a relay has supplied the endorsement of this service key", "error", err)
		}
	}
}

func (d *daemon) adoptEndorsement(ctx context.Context, route *apiv1.StreamRoute, relay *apiv1.RelayEndpoint) error {
	ctx, cancel := context.WithTimeout(ctx, subscribercore.DefaultConnectTimeout)
	defer cancel()
	network, key := genesis.GetNetworkID(d.config.Genesis), d.config.ServiceKey
	connection, ack, err := relayclient.Subscribe(ctx, d.config.Dial, relay, network, key, &apiv1.Subscribe{
		Ticket: ticket.NewStream(network, route).Issue(key, 0, key.Public(), protocol.NewTimestamp(d.view.Now().Add(time.Hour))),
		Mode:   &apiv1.SetMode{Start: apiv1.Start_START_REPAIR_ONLY},
	})
	if err != nil {
		return err
	}
	connection.Close()
	sponsorKey, _ := identity.NewPublicKey(d.view.GetSnapshot().GetOwnSponsor().GetKey()) // An absent key verifies nothing.
	cachedKey, _ := identity.NewPublicKey(route.GetServiceKey())
	cachedSerial, _ := ticket.VerifyEndorsement(route.GetServiceKeyEndorsement(), sponsorKey, cachedKey) // It is 0 without one.
	serial, err := ticket.VerifyEndorsement(ack.GetServiceKeyEndorsement(), sponsorKey, key.Public())
	if err == nil && serial > cachedSerial {
		d.view.AdoptServiceKey(ack.GetServiceKeyEndorsement())
	}
	return err
}
