package issuerclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/datagram"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

const (
	// tlsDelay is the time without an offer after which TLS runs beside a datagram.
	tlsDelay = time.Second
	// blockedDuration is the time after which a client tries datagrams again. A lost hello looks like a firewall.
	blockedDuration = time.Hour
	// maxDeferringTimeouts ends the effect of a slowOffer, because a slow path may also drop the larger datagrams.
	maxDeferringTimeouts = 15
)

// datagramPath is what a client has learned about datagrams on its network.
type datagramPath struct {
	// blockedAt is when an issuer last answered by TLS, and had left an earlier datagram unanswered.
	blockedAt atomic.Pointer[time.Time]
	slowOffer atomic.Pointer[slowOffer]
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

// ticketAttempt is one IssueTickets call to one issuer.
type ticketAttempt struct {
	pool       *Pool
	issuer     Issuer
	connection *issuerConnection
	request    *apiv1.IssueTicketsRequest
}

type ticketsResult struct {
	response *apiv1.IssueTicketsResponse
	err      error
}

// issueTickets sends a lone request as a datagram, which costs the issuer under half of a TLS connection. Watchlists and bursts share a connection.
func (p *Pool) issueTickets(ctx context.Context, issuer Issuer, request *apiv1.IssueTicketsRequest) (response *apiv1.IssueTicketsResponse, err error) {
	c := p.getConnection(issuer)
	if len(request.Requests) > 1 || request.SizeVT() > datagram.MaxRequestSize || time.Since(c.tickets.answeredAt) < subscriberIdleTimeout || p.datagrams.isBlocked() {
		response, err = c.client.IssueTickets(ctx, request)
	} else {
		response, err = ticketAttempt{p, issuer, c, request}.runBothTransports(ctx)
	}
	if err == nil {
		c.tickets.answeredAt = time.Now()
	}
	return response, err
}

func (a ticketAttempt) isTLSDeferred() bool {
	return a.pool.datagrams.getLinkDelay() > 0 && a.connection.silence.GetTimeoutCount() < maxDeferringTimeouts
}

// runBothTransports uses TLS after a datagram has failed, and from tlsDelay until an offer.
func (a ticketAttempt) runBothTransports(ctx context.Context) (*apiv1.IssueTicketsResponse, error) {
	offered, datagramResults, endExchange := a.startExchange(ctx)
	defer endExchange()
	tlsContext, cancelTLS := context.WithCancel(ctx)
	defer cancelTLS()
	var tlsResults <-chan ticketsResult
	for tlsDue := time.After(tlsDelay); ; {
		select {
		case <-tlsDue:
			if !a.isTLSDeferred() {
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
			return result.response, result.err
		case result := <-datagramResults:
			switch isTimeout := errors.Is(result.err, net.ErrClosed); {
			case result.err == nil || overload.FindRefusal(result.err) != nil:
				return result.response, result.err
			case isTimeout && a.isTLSDeferred():
				return nil, fmt.Errorf("no answer has followed the issuer's offer: %w", context.DeadlineExceeded)
			case tlsResults != nil:
			case isTimeout:
				tlsResults = a.startFallback(ctx)
			default:
				return a.connection.client.IssueTickets(ctx, a.request)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// startFallback sends the request of an unanswered datagram by TLS.
func (a ticketAttempt) startFallback(ctx context.Context) <-chan ticketsResult {
	results := make(chan ticketsResult, 1)
	go func() {
		response, err := a.connection.client.IssueTickets(ctx, a.request)
		if err == nil {
			a.pool.datagrams.blockedAt.Store(new(time.Now()))
		}
		results <- ticketsResult{response, err}
	}()
	return results
}

// startExchange extends the timeout of ctx while an issuer that has sent an offer may have the request in its queue. If ctx has
// timed out, end lets the exchange measure the delay of a late offer.
func (a ticketAttempt) startExchange(ctx context.Context) (_ <-chan struct{}, _ <-chan ticketsResult, end func()) {
	if delay := a.pool.datagrams.getLinkDelay(); delay > 0 {
		a.connection.extendTimeout(delay)
	}
	offered, results := make(chan struct{}), make(chan ticketsResult, 1)
	exchangeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var timer *time.Timer
	exchange := datagram.Exchange{Label: getRenewalPass(ctx), MaxWait: datagram.MaxWait}
	if exchange.Label != "" {
		exchange.MaxWait = overload.MaxSilentWait
	}
	exchange.AcceptOffer = func(offer datagram.Offer) error {
		err := a.issuer.Trust.verifyKey(offer.Key, offer.Credential)
		if err == nil && offer.Delay > tlsDelay {
			a.pool.datagrams.slowOffer.Store(&slowOffer{offer.Delay, time.Now()})
		}
		if err = errors.Join(err, ctx.Err()); err == nil {
			timeout := exchange.MaxWait + datagram.GetRetransmitDelay(offer.Delay) + requestTimeout
			a.connection.extendTimeout(timeout)
			timer = time.AfterFunc(timeout, cancel)
			close(offered)
		}
		return err
	}
	go func() {
		response, err := a.runExchange(exchangeContext, exchange)
		if timer != nil {
			timer.Stop()
			a.connection.extendTimeout(0)
		}
		results <- ticketsResult{response, err}
	}()
	return offered, results, func() {
		if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			time.AfterFunc(datagram.MaxWait, cancel)
		} else {
			cancel()
		}
	}
}

func (a ticketAttempt) runExchange(ctx context.Context, exchange datagram.Exchange) (*apiv1.IssueTicketsResponse, error) {
	socket, err := transport.ResolveDial(a.pool.dial)(ctx, "udp", a.issuer.Address)
	if err != nil {
		return nil, err
	}
	exchange.Request, _ = a.request.MarshalVT() // It never fails.
	encoded, err := exchange.Run(ctx, socket)
	if err != nil {
		return nil, err
	}
	response := new(apiv1.IssueTicketsResponse)
	return response, response.UnmarshalVT(encoded)
}
