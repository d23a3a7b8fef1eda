package role

import (
	"context"
	"errors"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

const (
	// requestTimeout bounds each of an adversary's requests.
	requestTimeout = 10 * time.Second
	// maxAccountAttempts bounds the free accounts that an adversary tries for one ticket that suits it.
	maxAccountAttempts = 60
	// tokenLifetime is the time by which a token outlasts the run.
	tokenLifetime = 24 * time.Hour
)

// newToken returns what the sponsor's login system gives account.
func (e *environment) newToken(account string, isBilled bool) (string, error) {
	claims := issuer.Claims{Subject: account, Streams: []string{"*"}, Expiry: time.Now().Add(e.plan.GetDuration() + tokenLifetime)}
	if isBilled {
		claims.WithholdingLimit = float64(e.plan.Audience.GetWithholdingLimit())
	}
	return issuer.NewToken(e.plan.GetTokenSecret(), claims)
}

// ticketSource gives adversaries genuine tickets, which they use below the subscriber library.
type ticketSource struct {
	env        *environment
	dial       transport.DialFunc
	issuers    *issuerclient.Pool
	serviceKey identity.PublicKey
	networkID  protocol.NetworkID
}

func newTicketSource(env *environment, site int) *ticketSource {
	dial := env.network.NewDialer(site, netfault.NewOriginDialer(netfault.OriginExempt))
	return &ticketSource{
		env: env, dial: dial, issuers: issuerclient.NewPool(dial),
		serviceKey: env.plan.GetServiceKey().Public(), networkID: genesis.GetNetworkID(env.plan.Genesis),
	}
}

// ticketHolder is one account with one subscriber key on one stream. grant is nil until renewTicket succeeds.
type ticketHolder struct {
	*ticketSource
	stream   *workload.Stream
	key      identity.PrivateKey
	isBilled bool
	session  *issuerclient.Session
	grant    *apiv1.Grant
	// grantedAt is when grant arrived.
	grantedAt time.Time
}

func (s *ticketSource) newFreeHolder(stream *workload.Stream) *ticketHolder {
	key := identity.GenerateKey()
	session := s.issuers.NewSession(s.env.plan.GetIssuer(stream.Index).Address, s.serviceKey, stream.GetName(), key)
	return &ticketHolder{ticketSource: s, stream: stream, key: key, session: session}
}

// findFreeHolder opens accounts until one's grant suits. It returns the last one otherwise, which may have no grant.
func (s *ticketSource) findFreeHolder(ctx context.Context, stream *workload.Stream, isSuitable func(*ticketHolder) bool) *ticketHolder {
	for attemptCount := 1; ; attemptCount++ {
		holder := s.newFreeHolder(stream)
		if holder.renewTicket(ctx) != nil || isSuitable(holder) || attemptCount == maxAccountAttempts {
			return holder
		}
		_ = holder.session.ReleaseTicket(ctx) // An unreleased ticket costs the adversary nothing.
	}
}

func (h *ticketHolder) renewTicket(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	token, err := h.env.newToken(h.key.Public().String(), h.isBilled)
	if err != nil {
		return err
	}
	grant, err := h.session.RequestGrant(ctx, token)
	if err != nil {
		return err
	}
	if ticket.GetPrimaryRelay(grant.GetRoute(), protocol.Slot(grant.GetTicket().GetSlot())) == nil {
		return errors.New("the issuer returned a route without relays")
	}
	h.grant, h.grantedAt = grant, time.Now()
	return nil
}

func (h *ticketHolder) getNetworkTime() time.Time {
	return time.UnixMilli(h.grant.TimeMs).Add(time.Since(h.grantedAt))
}

func (h *ticketHolder) getRenewalDelay() time.Duration {
	return time.UnixMilli(h.grant.RenewAtMs).Sub(h.getNetworkTime())
}

func (h *ticketHolder) getPrimaryRelay() *apiv1.RelayEndpoint {
	return ticket.GetPrimaryRelay(h.grant.Route, protocol.Slot(h.grant.Ticket.Slot))
}

// getBackupRelay returns the next relay in the order of the ticket's slot, or nil.
func (h *ticketHolder) getBackupRelay() *apiv1.RelayEndpoint {
	route := &apiv1.StreamRoute{Relays: slices.Clone(h.grant.Route.Relays)}
	route.Relays[slices.Index(route.Relays, h.getPrimaryRelay())] = new(apiv1.RelayEndpoint)
	return ticket.GetPrimaryRelay(route, protocol.Slot(h.grant.Ticket.Slot))
}

// signReceipt completes and signs receipt.
func (h *ticketHolder) signReceipt(receipt *apiv1.Receipt) *apiv1.Receipt {
	receipt.Ticket, receipt.SignedAtMs = h.grant.Ticket, h.getNetworkTime().UnixMilli()
	if receipt.SubscriptionAgeMs = h.env.plan.GetEpochLength().Milliseconds(); len(receipt.Nonce) == 0 {
		receipt.ReportRight = h.grant.ReportRight
	}
	ticket.NewStream(h.networkID, h.grant.Route).SignReceipt(h.key, receipt)
	return receipt
}

// openSubscription sends request, with the holder's ticket unless it has another.
func (h *ticketHolder) openSubscription(ctx context.Context, relay *apiv1.RelayEndpoint, request *apiv1.Subscribe) (*relayclient.Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if request.Ticket == nil {
		request.Ticket = h.grant.Ticket
	}
	connection, _, err := relayclient.Subscribe(ctx, h.dial, relay, h.networkID, h.key, request)
	return connection, err
}

// sendLossReport sends report to the backup relay on a connection without a live feed.
func (h *ticketHolder) sendLossReport(ctx context.Context, report *apiv1.Receipt) error {
	connection, err := h.openSubscription(ctx, h.getBackupRelay(), &apiv1.Subscribe{Mode: &apiv1.SetMode{Start: apiv1.Start_START_REPAIR_ONLY}})
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.WriteControl(wire.TypeReceipt, report)
}
