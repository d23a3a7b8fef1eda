package issuerclient

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/datagram"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

const (
	// tlsDelay is the time without an offer after which TLS runs beside a datagram.
	tlsDelay = time.Second
	// blockedDuration is the time after which a client tries datagrams again. A lost hello looks like a firewall.
	blockedDuration = time.Hour
)

// datagramPath is what a client has learned about datagrams on its network.
type datagramPath struct {
	// blockedAt is when an issuer last answered by TLS, and had left an earlier datagram unanswered.
	blockedAt atomic.Pointer[time.Time]
	slowOffer atomic.Pointer[slowOffer]
	// overdueTime sums, since the last answer to a request, how long abandoned ones had waited past their expected wait. It
	// shortens the next wait, so that callers with a short timeout reach TLS too.
	overdueTime atomic.Int64
}

// slowOffer took longer than tlsDelay. It shows that datagrams pass, and that a crowd may have filled the issuers' link, which TLS would only keep so.
type slowOffer struct {
	delay      time.Duration
	receivedAt time.Time
}

func (p *datagramPath) isBlocked() bool {
	blockedAt := p.blockedAt.Load()
	return blockedAt != nil && time.Since(*blockedAt) < blockedDuration
}

// getLinkDelay returns the delay of a recent slowOffer, or 0.
func (p *datagramPath) getLinkDelay() time.Duration {
	if offer := p.slowOffer.Load(); offer != nil && time.Since(offer.receivedAt) < failureLifetime {
		return offer.delay
	}
	return 0
}

// A datagram starts with one of these methods, and continues with its request.
const (
	DatagramIssueTickets = 1 + iota
	DatagramReleaseTicket
)

// datagramAttempt is one call to one issuer.
type datagramAttempt[Response any] struct {
	pool       *Pool
	issuer     Issuer
	connection *issuerConnection
	request    []byte
	decode     func(*Response, []byte) error
	sendByTLS  func(context.Context) (*Response, error)
}

type attemptResult[Response any] struct {
	response *Response
	err      error
}

// callByDatagram is Call with a datagram, which costs the issuer under half of a TLS connection. Large requests and bursts share a connection.
func callByDatagram[Request, Response any](ctx context.Context, p *Pool, issuer Issuer, datagramMethod byte,
	method func(apiv1connect.IssuerServiceClient, context.Context, *Request) (*Response, error), request *Request,
	encode func(*Request) ([]byte, error), decode func(*Response, []byte) error,
) (*Response, error) {
	return Call(ctx, p, issuer, func(client apiv1connect.IssuerServiceClient, ctx context.Context, request *Request) (*Response, error) {
		c := p.getConnection(issuer)
		encoded, _ := encode(request) // It never fails.
		send := func(ctx context.Context) (*Response, error) { return method(client, ctx, request) }
		isBurst := time.Since(*cmp.Or(c.answeredAt.Load(), new(time.Time))) < subscriberIdleTimeout
		if len(encoded) < datagram.MaxRequestSize && !isBurst && !p.datagrams.isBlocked() && c.datagramTurn.TryLock() {
			defer c.datagramTurn.Unlock()
			send = datagramAttempt[Response]{p, issuer, c, append([]byte{datagramMethod}, encoded...), decode, send}.runBothTransports
		}
		response, err := send(ctx)
		if err == nil {
			c.answeredAt.Store(new(time.Now()))
		}
		return response, err
	}, request)
}

// issueTickets sends a watchlist by TLS, because its grants would take too many datagrams.
func (p *Pool) issueTickets(ctx context.Context, issuer Issuer, request *apiv1.IssueTicketsRequest) (*apiv1.IssueTicketsResponse, error) {
	if len(request.GetRequests()) > 1 {
		return Call(ctx, p, issuer, apiv1connect.IssuerServiceClient.IssueTickets, request)
	}
	return callByDatagram(ctx, p, issuer, DatagramIssueTickets, apiv1connect.IssuerServiceClient.IssueTickets, request,
		(*apiv1.IssueTicketsRequest).MarshalVT, (*apiv1.IssueTicketsResponse).UnmarshalVT)
}

// runBothTransports uses TLS after a datagram has failed, and from tlsDelay until an offer, unless there is a recent slowOffer.
func (a datagramAttempt[Response]) runBothTransports(ctx context.Context) (*Response, error) {
	offered, datagramResults, endExchange := a.startExchange(ctx)
	defer func() { endExchange() }()
	tlsContext, cancelTLS := context.WithCancel(ctx)
	defer cancelTLS()
	var tlsResults <-chan attemptResult[Response]
	var refusal error
	for tlsDue := time.After(tlsDelay); ; {
		select {
		case <-tlsDue:
			if a.pool.datagrams.getLinkDelay() == 0 {
				tlsResults = a.startFallback(tlsContext)
			}
		case <-offered:
			if tlsResults != nil {
				cancelTLS()
				<-tlsResults
				a.connection.http.CloseIdleConnections() // It also ends the dial.
			}
			offered, tlsDue, tlsResults = nil, nil, nil
		case result := <-tlsResults:
			if overload.FindRefusal(result.err) == nil || offered == nil {
				return result.response, result.err
			}
			endExchange() // The overload may have dropped the hello, and the queue of datagrams is longer and faster.
			offered, datagramResults, endExchange = a.startExchange(ctx)
			refusal, tlsResults = result.err, nil
		case result := <-datagramResults:
			switch {
			case result.err == nil || overload.FindRefusal(result.err) != nil:
				return result.response, result.err
			case tlsResults != nil:
			case refusal != nil:
				return nil, refusal
			case errors.Is(result.err, net.ErrClosed) || errors.Is(result.err, datagram.ErrUndeliverable): // No answer has followed the offer.
				tlsResults = a.startFallback(ctx)
			default:
				return a.sendByTLS(ctx)
			}
		case <-ctx.Done():
			return nil, cmp.Or(refusal, ctx.Err())
		}
	}
}

// startFallback sends the request of an unanswered datagram by TLS.
func (a datagramAttempt[Response]) startFallback(ctx context.Context) <-chan attemptResult[Response] {
	results := make(chan attemptResult[Response], 1)
	go func() {
		response, err := a.sendByTLS(ctx)
		if err == nil {
			a.pool.datagrams.blockedAt.Store(new(time.Now()))
		}
		results <- attemptResult[Response]{response, err}
	}()
	return results
}

// startExchange extends the timeout of ctx while an issuer that has sent an offer may have the request in its queue. If ctx has
// timed out, end lets the exchange measure the delay of a late offer.
func (a datagramAttempt[Response]) startExchange(ctx context.Context) (_ <-chan struct{}, _ <-chan attemptResult[Response], end func()) {
	if delay := a.pool.datagrams.getLinkDelay(); delay > 0 {
		extendOwnTimeout(ctx, delay)
	}
	offered, results := make(chan struct{}), make(chan attemptResult[Response], 1)
	exchangeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var timer *time.Timer
	var dueAt time.Time
	exchange := datagram.Exchange{Request: a.request, Label: getRenewalPass(ctx), MaxWait: datagram.MaxWait}
	if exchange.Label != "" {
		exchange.MaxWait = overload.MaxSilentWait
	}
	exchange.AcceptOffer = func(offer datagram.Offer) error {
		err := a.issuer.Trust.verifyKey(offer.Key, offer.Credential)
		if err == nil && offer.Delay > tlsDelay {
			a.pool.datagrams.slowOffer.Store(&slowOffer{offer.Delay, time.Now()})
		} else if err == nil {
			a.pool.datagrams.slowOffer.Store(nil)
		}
		if err = errors.Join(err, ctx.Err()); err == nil {
			// A request that is lost is repeated after the expected wait, and then has to wait again.
			remaining := max(0, exchange.MaxWait+requestTimeout-time.Duration(a.pool.datagrams.overdueTime.Load()))
			timeout := offer.ExpectedWait + datagram.GetRetransmitDelay(offer.Delay) + remaining
			dueAt = time.Now().Add(offer.ExpectedWait)
			extendOwnTimeout(ctx, timeout)
			timer = time.AfterFunc(timeout, cancel)
			close(offered)
		}
		return err
	}
	go func() {
		response, err := a.runExchange(exchangeContext, exchange)
		if timer != nil {
			timer.Stop()
			extendOwnTimeout(ctx, 0)
			if errors.Is(err, net.ErrClosed) && ctx.Err() != nil {
				a.pool.datagrams.overdueTime.Add(int64(max(0, time.Since(dueAt))))
			} else {
				a.pool.datagrams.overdueTime.Store(0)
			}
		}
		results <- attemptResult[Response]{response, err}
	}()
	return offered, results, func() {
		if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			time.AfterFunc(datagram.MaxWait, cancel)
		} else {
			cancel()
		}
	}
}

func (a datagramAttempt[Response]) runExchange(ctx context.Context, exchange datagram.Exchange) (*Response, error) {
	socket, err := transport.ResolveDial(a.pool.dial)(ctx, "udp", a.issuer.Address)
	if err != nil {
		return nil, err
	}
	encoded, err := exchange.Run(ctx, socket)
	if err != nil {
		return nil, err
	}
	response := new(Response)
	return response, a.decode(response, encoded)
}
