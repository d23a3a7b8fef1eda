package issuerclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

const (
	// RenewalPassHeader carries Grant.renewal_pass. The first ALPN name of a renewal's handshake does too.
	RenewalPassHeader = "Streamjury-Renewal-Pass"
	// ClientKeyProtocolName is the ALPN name by which a client announces its certificate.
	ClientKeyProtocolName = "streamjury.key"

	// SubscriberCurve is the key exchange of subscribers. Go computes it in three quarters of the time of X25519.
	SubscriberCurve = tls.CurveP256

	// maxResponseSize holds the largest batch of audit tickets, each with its own route.
	maxResponseSize = 4 << 20
	// maxRequestsInFlight bounds the requests to one issuer. Without it, a slow issuer accumulates every waiting
	// subscription's request, answers each after its timeout, and is sent them all again.
	maxRequestsInFlight = 16
	// requestTimeout covers a handshake and a request on a slow path. The time in an issuer's queue adds to it.
	requestTimeout = 5 * time.Second
	// backlogTimeout adds to a handshake that follows a silent one. A sudden storm can delay even the queue notices past
	// requestTimeout, and clients that then reconnect at that interval would keep it so.
	backlogTimeout = 10 * time.Second
	// singleSYNTimeout precedes TCP's first retransmission.
	singleSYNTimeout = 900 * time.Millisecond
	// subscriberIdleTimeout frees the issuer's connection slot long before the subscriber's next request, epochs later.
	subscriberIdleTimeout = time.Second
)

type renewalPassKey struct{}

func withRenewalPass(ctx context.Context, pass string) context.Context {
	return context.WithValue(ctx, renewalPassKey{}, pass)
}

func getRenewalPass(ctx context.Context) string {
	pass, _ := ctx.Value(renewalPassKey{}).(string)
	return pass
}

// issuerConnection paces the requests to one issuer.
type issuerConnection struct {
	client  apiv1connect.IssuerServiceClient
	http    *http.Client
	slots   *semaphore.Weighted
	tickets ticketBatcher
	// isAnswering is true if the issuer answered the latest request. Otherwise only the holder of trial sends one.
	isAnswering atomic.Bool
	trial       *semaphore.Weighted
	// silence is shared by the connections of one Issuer.getSponsor, and nil for a daemon.
	silence  *retry.Silence
	failedAt atomic.Pointer[time.Time]
	// datagramTurn is held during an exchange, and answeredAt is the latest success of callByDatagram, or nil.
	datagramTurn sync.Mutex
	answeredAt   atomic.Pointer[time.Time]
	// failure is the error of the latest request that the issuer did not answer, or nil.
	failure atomic.Pointer[error]
	// hasSilentHandshake is true if the issuer's host accepted a subscriber's latest connection, and its handshake timed out.
	hasSilentHandshake atomic.Bool
	// queuedUntil is when the issuer's queue releases the handshake in progress at the latest, or nil.
	queuedUntil atomic.Pointer[time.Time]
}

func newIssuerConnection(issuer Issuer, dial transport.DialFunc, certificates []tls.Certificate) *issuerConnection {
	config := transport.NewClientConfig(issuer.Trust.ServiceKey, certificates...)
	config.VerifyConnection, config.NextProtos = issuer.Trust.verifyConnection, []string{overload.NoticeProtocolName, "h2"}
	config.DynamicRecordSizingDisabled = true
	c := &issuerConnection{http: transport.NewHTTPClient(dial, config), slots: semaphore.NewWeighted(maxRequestsInFlight), trial: semaphore.NewWeighted(1)}
	settings := c.http.Transport.(*http.Transport)
	settings.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return c.dialIssuer(ctx, dial, address, config)
	}
	if len(certificates) == 0 {
		settings.IdleConnTimeout, config.CurvePreferences = subscriberIdleTimeout, []tls.CurveID{SubscriberCurve}
	}
	if len(certificates) == 0 && !issuer.IsRenewal { // Joins go one request at a time, and HTTP/2 would add a fifth to the issuer's cost.
		settings.Protocols, config.NextProtos[1] = new(http.Protocols), "http/1.1"
		settings.Protocols.SetHTTP1(true)
	}
	c.client = apiv1connect.NewIssuerServiceClient(c, "https://"+issuer.Address, rpc.WithCodec(), rpc.WithResponseLimit(maxResponseSize))
	return c
}

// Do implements connect.HTTPClient.
func (c *issuerConnection) Do(request *http.Request) (*http.Response, error) {
	if pass := getRenewalPass(request.Context()); pass != "" {
		request.Header.Set(RenewalPassHeader, pass)
	}
	if err := bufferBody(request); err != nil {
		return nil, err
	}
	return c.http.Do(request)
}

// dialIssuer has its own timeout, because net/http lets a dial outlast its request.
func (c *issuerConnection) dialIssuer(ctx context.Context, dial transport.DialFunc, address string, config *tls.Config) (net.Conn, error) {
	config = config.Clone()
	if pass := getRenewalPass(ctx); pass != "" {
		config.NextProtos = append([]string{pass}, config.NextProtos...)
	} else if len(config.Certificates) > 0 {
		config.NextProtos = append([]string{ClientKeyProtocolName}, config.NextProtos...)
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	socket, err := c.dialSocket(ctx, dial, address)
	if err != nil {
		return nil, err
	}
	if c.hasSilentHandshake.Swap(false) {
		c.extendTimeout(backlogTimeout)
	}
	coalescing := &coalescingSocket{Conn: socket, isHandshaking: true}
	secured := tls.Client(overload.NewNoticeReader(coalescing, c.extendTimeout), config)
	err = secured.HandshakeContext(ctx)
	if coalescing.isHandshaking = false; c.queuedUntil.Load() != nil {
		c.extendTimeout(0)
	}
	if err != nil {
		c.hasSilentHandshake.Store(ctx.Err() != nil && len(config.Certificates) == 0)
		_ = coalescing.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	if secured.ConnectionState().NegotiatedProtocol != "h2" { // HTTP/2 needs the type *tls.Conn.
		return alertlessConn{secured}, nil
	}
	return secured, nil
}

// dialSocket sends one SYN for most joins that follow a timeout. TCP would send five, and reset each late answer, which keeps
// the link of a crowd saturated. Attempts 1, 4, 16, 64 and so on serve a path that is slower than singleSYNTimeout.
func (c *issuerConnection) dialSocket(ctx context.Context, dial transport.DialFunc, address string) (net.Conn, error) {
	dialContext := ctx
	attempt := uint(c.silence.GetTimeoutCount() + 1)
	if isPowerOfFour := bits.OnesCount(attempt) == 1 && bits.Len(attempt)%2 == 1; !isPowerOfFour && getRenewalPass(ctx) == "" {
		var cancel context.CancelFunc
		dialContext, cancel = context.WithTimeout(ctx, singleSYNTimeout)
		defer cancel()
	}
	socket, err := transport.ResolveDial(dial)(dialContext, "tcp", address)
	if err != nil && dialContext.Err() != nil {
		<-ctx.Done() // The attempt takes as long as any other.
		return nil, fmt.Errorf("no connection to %s: %w", address, context.Cause(ctx))
	}
	return socket, err
}

// extendTimeout makes the timeouts in progress start after maxWait.
func (c *issuerConnection) extendTimeout(maxWait time.Duration) {
	c.queuedUntil.Store(new(time.Now().Add(maxWait)))
}

type ownWaitKey struct{}

// extendOwnTimeout is extendTimeout for ctx alone, which comes from withTimeout. A cancelled handshake and an earlier
// attempt's exchange end later, and must not shorten it.
func extendOwnTimeout(ctx context.Context, maxWait time.Duration) {
	ctx.Value(ownWaitKey{}).(*atomic.Pointer[time.Time]).Store(new(time.Now().Add(maxWait)))
}

// withTimeout returns a context that ends after requestTimeout, counted from the end of any wait in the issuer's queue.
func (c *issuerConnection) withTimeout(parent context.Context) (context.Context, context.CancelFunc) {
	ownWaitEnd := new(atomic.Pointer[time.Time])
	ctx, cancel := context.WithCancelCause(context.WithValue(parent, ownWaitKey{}, ownWaitEnd))
	getWait := func(end *atomic.Pointer[time.Time]) time.Duration {
		return time.Until(*cmp.Or(end.Load(), new(time.Time)))
	}
	go func() {
		for remaining := requestTimeout; retry.Sleep(ctx, remaining) == nil; {
			if remaining = max(getWait(&c.queuedUntil), getWait(ownWaitEnd)); remaining <= -requestTimeout {
				cancel(context.DeadlineExceeded)
			}
			remaining = min(remaining+requestTimeout, requestTimeout)
		}
	}()
	return ctx, func() { cancel(nil) }
}

// runRequest calls send in its turn, unless checkDelay then fails. budget, if any, pays for a request to an issuer that is not answering.
func (c *issuerConnection) runRequest(ctx context.Context, budget *retry.Budget, checkDelay func() error, send func(context.Context) error) error {
	earlierFailure, isTrial := c.failure.Load(), false
	if !c.isAnswering.Load() {
		if err := c.trial.Acquire(ctx, 1); err != nil {
			return err
		}
		if isTrial = !c.isAnswering.Load(); isTrial {
			defer c.trial.Release(1)
		} else {
			c.trial.Release(1)
		}
	}
	if err := c.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.slots.Release(1)
	if err := checkDelay(); err != nil {
		return err
	}
	if failure := c.failure.Load(); failure != earlierFailure && !c.isAnswering.Load() {
		return *failure
	}
	if budget == nil || !isTrial {
		return c.sendRequest(ctx, send)
	}
	if err := errors.Join(c.silence.WaitForAttempt(ctx, *cmp.Or(c.failedAt.Load(), new(time.Time))), budget.WaitForAttempt(ctx)); err != nil {
		return err
	}
	err := c.sendRequest(ctx, send)
	if c.isAnswering.Load() {
		budget.RefundAttempt()
	}
	return err
}

func (c *issuerConnection) sendRequest(ctx context.Context, send func(context.Context) error) error {
	startedAt := time.Now()
	requestContext, cancel := c.withTimeout(ctx)
	defer cancel()
	err := send(requestContext)
	if err == nil || connect.IsWireError(err) || overload.FindRefusal(err) != nil {
		c.isAnswering.Store(true)
		c.silence.RecordAnswer()
	} else if ctx.Err() == nil {
		if errors.Is(context.Cause(requestContext), context.DeadlineExceeded) {
			err = connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("no answer within %s: %w", requestTimeout, context.DeadlineExceeded))
		}
		if time.Since(startedAt) >= requestTimeout {
			c.silence.RecordTimeout()
		} else {
			c.silence.RecordRefusal()
		}
		c.failedAt.Store(new(time.Now()))
		c.failure.Store(&err)
		c.isAnswering.Store(false)
		c.http.CloseIdleConnections() // The connection may be half open.
	}
	return err
}
