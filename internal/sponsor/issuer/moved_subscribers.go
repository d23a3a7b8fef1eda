package issuer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// maxReplacedTickets keeps a ReleaseReplacedTickets request below maxRequestBytes.
const maxReplacedTickets = 1000

type leaseID struct {
	stream     protocol.StreamID
	subscriber identity.PublicKey
}

type replacedTicket struct {
	expiresAt protocol.Timestamp
	serial    uint64
}

// replacedTicketTable holds the unexpired tickets with which subscribers came from other issuers. It is safe for concurrent use.
type replacedTicketTable struct {
	mutex      sync.Mutex
	tickets    map[leaseID]replacedTicket
	lastSerial uint64
	// deliveredSerials is indexed by the issuer.
	deliveredSerials map[int]uint64
}

func newReplacedTicketTable() *replacedTicketTable {
	return &replacedTicketTable{tickets: map[leaseID]replacedTicket{}, deliveredSerials: map[int]uint64{}}
}

func (t *replacedTicketTable) addTicket(id leaseID, expiresAt protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastSerial++
	t.tickets[id] = replacedTicket{expiresAt, t.lastSerial}
}

func (t *replacedTicketTable) removeExpired(now protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.tickets, func(_ leaseID, replaced replacedTicket) bool { return replaced.expiresAt <= now })
}

// deliverTickets passes the tickets that issuerIndex has not received to send. After an error the next call repeats them.
func (t *replacedTicketTable) deliverTickets(issuerIndex int, send func([]*apiv1.Ticket) error) error {
	t.mutex.Lock()
	var tickets []*apiv1.Ticket
	deliveredSerial, lastSerial := t.deliveredSerials[issuerIndex], t.lastSerial
	for id, replaced := range t.tickets {
		if replaced.serial > deliveredSerial {
			tickets = append(tickets, &apiv1.Ticket{StreamId: uint32(id.stream), SubscriberKey: id.subscriber.Bytes(), ExpiresAtMs: int64(replaced.expiresAt)})
		}
	}
	t.mutex.Unlock()
	for batch := range slices.Chunk(tickets, maxReplacedTickets) {
		if err := send(batch); err != nil {
			return err
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deliveredSerials[issuerIndex] = lastSerial
	return nil
}

// announceReplacedTickets runs after each tick, until ticks is closed. A ticket does not name its issuer, so all others
// get it. One that is down delays no other.
func (i *Issuer) announceReplacedTickets(ctx context.Context, ticks <-chan struct{}) {
	var senders sync.WaitGroup
	defer senders.Wait()
	var running sync.Map
	for range ticks {
		i.replacedTickets.removeExpired(i.getTime())
		for issuerIndex, address := range i.getRoutes().getIssuerAddresses() {
			if issuerIndex == i.config.ShardIndex {
				continue
			}
			if _, isRunning := running.LoadOrStore(issuerIndex, true); isRunning {
				continue
			}
			senders.Go(func() {
				defer running.Delete(issuerIndex)
				err := i.replacedTickets.deliverTickets(issuerIndex, func(tickets []*apiv1.Ticket) error {
					request := &apiv1.ReleaseReplacedTicketsRequest{Tickets: tickets}
					response, err := issuerclient.Call(ctx, i.config.Peers, i.getPeer(address), apiv1connect.IssuerServiceClient.ReleaseReplacedTickets, request)
					i.audiences.recordRemoteReleases(response.GetTickets(), i.getTime().Add(countLatencyTicks*traffic.GetTickInterval(i.epochLength)))
					if err == nil {
						routes := i.getRoutes()
						i.audiences.recordAnnouncement(tickets, func(stream protocol.StreamID) bool { return routes.getHomeIndex(stream) == issuerIndex })
					}
					return err
				})
				if err != nil {
					i.config.Logger.Debug("replaced tickets are not released; a later tick repeats them", "issuer", address, "error", err)
				}
			})
		}
	}
}

// ReleaseReplacedTickets implements the RPC of that name.
func (i *Issuer) ReleaseReplacedTickets(ctx context.Context, request *apiv1.ReleaseReplacedTicketsRequest) (*apiv1.ReleaseReplacedTicketsResponse, error) {
	if err := cmp.Or(i.authenticatePeer(ctx), i.checkIsolation()); err != nil {
		return nil, err
	}
	return &apiv1.ReleaseReplacedTicketsResponse{Tickets: i.audiences.releaseReplacedLeases(request.GetTickets())}, nil
}
