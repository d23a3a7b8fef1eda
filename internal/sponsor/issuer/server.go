package issuer

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/datagram"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// MaxConnections bounds each of an issuer's listeners.
	MaxConnections = 16_000
	// maxRequestBytes holds the largest watchlist, and the largest request for audit tickets.
	maxRequestBytes = 120 << 10
	// maxQueuedJoins leaves a quarter of MaxConnections to the other queues, and to the clients that are being served.
	maxQueuedJoins = MaxConnections * 3 / 4
	// maxQueuedDatagrams takes about 100 MB, and is what a core serves in datagram.MaxWait.
	maxQueuedDatagrams = 100_000
	// maxQueuedCallers bounds each other queue. It is about what one core serves in overload.MaxSilentWait.
	maxQueuedCallers = 1024
)

// Server serves the IssuerService under a transport.HTTPServer. Joins, renewals, and the relays and the sponsor's daemons
// wait in separate queues, so a storm of one class delays no other.
type Server struct {
	Handler http.Handler
	// Datagrams serves IssueTickets and ReleaseTicket over UDP.
	Datagrams datagram.Server

	issuer *Issuer
	// joinHandshakes is for clients that read notices, and silentHandshakes for the others, such as browsers.
	joinHandshakes, silentHandshakes, keyHandshakes *overload.Queue
	joinRequests, keyRequests                       *overload.Queue
	joinDatagrams                                   *overload.Queue
	// renewals has handshakes, requests and datagrams.
	renewals *overload.Queue
}

// NewServer adds the server's queues to gate.
func (i *Issuer) NewServer(gate *overload.Gate) *Server {
	ordinary := overload.QueueLimits{MaxLength: maxQueuedCallers, MaxWait: overload.MaxSilentWait}
	urgent := overload.QueueLimits{MaxLength: maxQueuedCallers, MaxWait: overload.MaxSilentWait, IsUrgent: true}
	s := &Server{
		issuer: i, renewals: gate.NewQueue(urgent), keyRequests: gate.NewQueue(urgent), joinRequests: gate.NewQueue(urgent),
		keyHandshakes: gate.NewQueue(ordinary), silentHandshakes: gate.NewQueue(ordinary),
		joinHandshakes: gate.NewQueue(overload.QueueLimits{MaxLength: maxQueuedJoins, MaxWait: datagram.MaxWait}),
		joinDatagrams:  gate.NewQueue(overload.QueueLimits{MaxLength: maxQueuedDatagrams, MaxWait: datagram.MaxWait, MaxFirstDelay: datagram.MaxWait / 2}),
	}
	i.registerGateMetrics(gate)
	s.Datagrams = datagram.Server{
		Key: i.config.ServiceKey, SelectQueue: s.selectDatagramQueue, Answer: i.answerDatagram, MaxPendingCount: maxQueuedDatagrams + MaxConnections,
		GetCredential: func() []byte { return i.config.View.GetSnapshot().GetOwnSponsor().GetServices().GetEndorsement() },
	}
	_, handler := apiv1connect.NewIssuerServiceHandler(i, rpc.WithCodec(), rpc.WithRequestLimit(maxRequestBytes))
	s.Handler = overload.LimitRequests(handler, s.selectRequestQueue)
	return s
}

// LimitHandshakes returns the configuration for a listener of the server.
func (s *Server) LimitHandshakes(config *tls.Config) *tls.Config {
	return overload.LimitHandshakes(config, func(hello *tls.ClientHelloInfo) *overload.Queue {
		switch names := hello.SupportedProtos; {
		case slices.Contains(names, issuerclient.ClientKeyProtocolName):
			return s.keyHandshakes
		case len(names) > 0 && s.issuer.planner.IsRenewalPass(names[0], s.issuer.getTime()):
			return s.renewals
		case slices.Contains(names, overload.NoticeProtocolName):
			return s.joinHandshakes
		}
		return s.silentHandshakes
	})
}

func (s *Server) selectRequestQueue(request *http.Request) (*overload.Queue, overload.Source) {
	i := s.issuer
	if key, err := transport.GetCallerKey(request.Context()); err == nil && (key == i.config.ServiceKey.Public() || i.auditors.isListed(key)) {
		return s.keyRequests, overload.NewNamedSource(string(key[:]))
	}
	if i.planner.IsRenewalPass(request.Header.Get(issuerclient.RenewalPassHeader), i.getTime()) {
		return s.renewals, overload.NewAddressSource(request.RemoteAddr)
	}
	return s.joinRequests, overload.NewAddressSource(request.RemoteAddr)
}

func (s *Server) selectDatagramQueue(label string) *overload.Queue {
	if label != "" && s.issuer.planner.IsRenewalPass(label, s.issuer.getTime()) {
		return s.renewals
	}
	return s.joinDatagrams
}

// answerDatagram leaves it to TLS to report an error.
func (i *Issuer) answerDatagram(ctx context.Context, encoded []byte) ([]byte, error) {
	tickets, release := new(apiv1.IssueTicketsRequest), new(apiv1.ReleaseTicketRequest)
	switch {
	case len(encoded) == 0:
	case encoded[0] == issuerclient.DatagramIssueTickets && tickets.UnmarshalVT(encoded[1:]) == nil && len(tickets.GetRequests()) == 1:
		i.datagrams.Inc()
		response, err := i.IssueTickets(ctx, tickets)
		if err != nil {
			return nil, err
		}
		return response.MarshalVT()
	case encoded[0] == issuerclient.DatagramReleaseTicket && release.UnmarshalVT(encoded[1:]) == nil:
		_, err := i.ReleaseTicket(ctx, release)
		return nil, err
	}
	return nil, errors.New("the datagram is neither one ticket request nor a release")
}
