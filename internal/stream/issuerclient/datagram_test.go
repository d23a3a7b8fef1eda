package issuerclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/datagram"
	"github.com/streamjury/streamjury/internal/platform/datagram/datagramtest"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// stubIssuer names the transport in each result's error message. It is also its own TCP listener.
type stubIssuer struct {
	apiv1connect.UnimplementedIssuerServiceHandler
	*datagramtest.Network
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once

	tlsRequestCount atomic.Int32
}

func newStubResponse(transportName string, padding int) *apiv1.IssueTicketsResponse {
	return &apiv1.IssueTicketsResponse{Results: []*apiv1.TicketResult{{ErrorMessage: transportName, Grant: &apiv1.Grant{NetworkId: make([]byte, padding)}}}}
}

func (s *stubIssuer) IssueTickets(_ context.Context, request *apiv1.IssueTicketsRequest) (*apiv1.IssueTicketsResponse, error) {
	s.tlsRequestCount.Add(1)
	return &apiv1.IssueTicketsResponse{Results: slices.Repeat(newStubResponse("tls", 0).Results, len(request.GetRequests()))}, nil
}

func (s *stubIssuer) Accept() (net.Conn, error) {
	select {
	case socket := <-s.accepted:
		return socket, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *stubIssuer) Close() error { s.closeOnce.Do(func() { close(s.closed) }); return nil }
func (*stubIssuer) Addr() net.Addr { return new(net.TCPAddr) }

// startStubIssuer answers a datagram in two parts, as a real issuer does.
func startStubIssuer(t *testing.T, tlsKey identity.PrivateKey, route func(*datagramtest.Packet) (time.Duration, bool)) *stubIssuer {
	s := &stubIssuer{accepted: make(chan net.Conn), closed: make(chan struct{})}
	s.Network = datagramtest.Start(t, overload.QueueLimits{MaxLength: 1 << 16, MaxWait: datagram.MaxWait},
		func([]byte) ([]byte, error) { return newStubResponse("datagram", 2000).MarshalVT() }, route)
	if !tlsKey.IsZero() {
		s.Key = tlsKey
	}
	certificate, err := transport.NewCertificate(s.Key)
	require.NoError(t, err)
	_, handler := apiv1connect.NewIssuerServiceHandler(s)
	server := transport.HTTPServer{Handler: handler, TLS: transport.NewServerConfig(certificate), MaxConnections: 1 << 16, Logger: slog.New(slog.DiscardHandler)}
	server.TLS.CurvePreferences = append(server.TLS.CurvePreferences, SubscriberCurve)
	go func() { assert.NoError(t, server.Serve(t.Context(), s)) }()
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Exchanges outlast their timeouts.
	return s
}

func (s *stubIssuer) dial(_ context.Context, network, _ string) (net.Conn, error) {
	if network == "udp" {
		return s.Dial(), nil
	}
	socket, accepted := net.Pipe()
	s.accepted <- accepted
	return socket, nil
}

func (s *stubIssuer) requestTicket(ctx context.Context, pool *Pool, address, token string) (transportName string, err error) {
	result, err := pool.requestTicket(ctx, Issuer{Address: address, Trust: Trust{ServiceKey: s.Key.Public()}}, &apiv1.IssueTicketRequest{Token: token})
	return result.GetErrorMessage(), err
}

// typeRequest is the first byte of the packet that follows an offer.
const typeRequest = 0xf3

func TestTLSFollowsEveryFailureOfADatagram(t *testing.T) {
	type outcome struct {
		transportName string
		duration      time.Duration
	}
	byDatagram, byTLS := outcome{"datagram", 0}, outcome{"tls", 0}
	for name, c := range map[string]struct {
		drops                   func(*datagramtest.Packet) bool
		udpReplacement          string
		hasOtherKey             bool
		tokenSize               int
		expected, expectedLater outcome
	}{
		"none":                          {tokenSize: 1000, expected: byDatagram, expectedLater: byDatagram},
		"a long token":                  {tokenSize: 1100, expected: byTLS, expectedLater: byTLS},
		"a proxy without UDP":           {udpReplacement: "error", expected: byTLS, expectedLater: byTLS},
		"a Dial that ignores network":   {udpReplacement: "tcp", expected: byTLS, expectedLater: byTLS},
		"another server at the port":    {hasOtherKey: true, expected: byTLS, expectedLater: byTLS},
		"a firewall":                    {drops: func(*datagramtest.Packet) bool { return true }, expected: outcome{"tls", time.Second}, expectedLater: byTLS},
		"a path that drops the request": {drops: func(p *datagramtest.Packet) bool { return p.Content[0] == typeRequest }, expected: outcome{"tls", 26 * time.Second}, expectedLater: byTLS},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var tlsKey identity.PrivateKey
				if c.hasOtherKey {
					tlsKey = identity.GenerateKey()
				}
				issuer := startStubIssuer(t, tlsKey, func(packet *datagramtest.Packet) (time.Duration, bool) {
					assert.False(t, c.hasOtherKey && packet.IsInbound && len(packet.Content) != 320, "an untrusted server gets only the hello")
					return 0, c.drops == nil || !c.drops(packet)
				})
				pool := NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
					if network == "udp" && c.udpReplacement == "error" {
						return nil, errors.ErrUnsupported
					} else if c.udpReplacement == "tcp" {
						network = "tcp"
					}
					return issuer.dial(ctx, network, address)
				})
				defer pool.Close()
				for _, expected := range []outcome{c.expected, c.expectedLater} {
					startedAt := time.Now()
					transportName, err := issuer.requestTicket(t.Context(), pool, "issuer:1", string(make([]byte, c.tokenSize)))
					require.NoError(t, err)
					require.Equal(t, expected, outcome{transportName, time.Since(startedAt) - batchDelay})
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

func TestIssuerThatIsSilentOnBothTransportsCostsOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := startStubIssuer(t, identity.PrivateKey{}, func(*datagramtest.Packet) (time.Duration, bool) { return 0, false })
		pool := NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
			if network == "tcp" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return issuer.dial(ctx, network, address)
		})
		for _, address := range []string{"first:1", "second:1", "third:1"} {
			startedAt := time.Now()
			_, err := issuer.requestTicket(t.Context(), pool, address, "")
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, batchDelay+requestTimeout, time.Since(startedAt))
		}
	})
}

func TestSlowOfferDefersTLSUntilAPromptOfferOrItsExpiry(t *testing.T) {
	for name, c := range map[string]struct {
		packetDelays []time.Duration
		idleDuration time.Duration
		isDeferred   bool
	}{
		"a slow offer":       {[]time.Duration{tlsDelay}, subscriberIdleTimeout, true},
		"then a prompt one":  {[]time.Duration{tlsDelay, 0}, subscriberIdleTimeout, false},
		"then a long period": {[]time.Duration{tlsDelay}, failureLifetime, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var packetDelay atomic.Int64
			var hasFirewall atomic.Bool
			issuer := startStubIssuer(t, identity.PrivateKey{}, func(*datagramtest.Packet) (time.Duration, bool) {
				return time.Duration(packetDelay.Load()), !hasFirewall.Load()
			})
			pool := NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
				if network == "tcp" && !hasFirewall.Load() {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return issuer.dial(ctx, network, address)
			})
			defer pool.Close()
			for _, delay := range c.packetDelays {
				packetDelay.Store(int64(delay))
				_, err := issuer.requestTicket(t.Context(), pool, "issuer:1", "")
				require.NoError(t, err, name)
				time.Sleep(c.idleDuration)
			}
			hasFirewall.Store(true)
			_, err := issuer.requestTicket(t.Context(), pool, "issuer:1", "")
			require.Equal(t, c.isDeferred, err != nil, "%s: %v", name, err)
		})
	}
}

func TestTLSFollowsASlowOfferWhoseDatagramsAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause, expectedLimit = 1500 * time.Millisecond, 35 * time.Second // After a prompt offer TLS follows in 26 s.
		startedAt := time.Now()
		issuer := startStubIssuer(t, identity.PrivateKey{}, func(packet *datagramtest.Packet) (time.Duration, bool) {
			return max(0, time.Until(startedAt.Add(pause))), len(packet.Content) < 600 && time.Since(startedAt) <= pause
		})
		pool := NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
			if network == "tcp" && time.Since(startedAt) <= pause {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return issuer.dial(ctx, network, address)
		})
		defer pool.Close()
		_, err := issuer.requestTicket(t.Context(), pool, "issuer:1", "")
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startedAt), expectedLimit)
	})
}

// The kernel of a paused issuer accepts the connection, whose handshake the offer then cancels.
func TestCancelledHandshakeLeavesTheTimeoutOfAnExchange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 1500 * time.Millisecond
		startedAt := time.Now()
		issuer := startStubIssuer(t, identity.PrivateKey{}, func(packet *datagramtest.Packet) (time.Duration, bool) {
			return max(0, time.Until(startedAt.Add(pause))), len(packet.Content) < 600
		})
		pool := NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
			if network == "tcp" && time.Since(startedAt) <= pause {
				socket, _ := net.Pipe()
				return socket, nil
			}
			return issuer.dial(ctx, network, address)
		})
		defer pool.Close()
		transportName, err := issuer.requestTicket(t.Context(), pool, "issuer:1", "")
		require.NoError(t, err)
		require.Equal(t, "tls", transportName)
	})
}

func TestTLSSoonFollowsLostAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := startStubIssuer(t, identity.PrivateKey{}, func(packet *datagramtest.Packet) (time.Duration, bool) { return 0, len(packet.Content) < 600 })
		pool, startedAt := NewPool(issuer.dial), time.Now()
		defer pool.Close()
		_, err := issuer.requestTicket(t.Context(), pool, "issuer:1", "")
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startedAt), requestTimeout)
		time.Sleep(time.Minute)
		startedAt = time.Now()
		transportName, err := issuer.requestTicket(t.Context(), pool, "issuer:1", "")
		require.NoError(t, err)
		require.Equal(t, "tls", transportName)
		require.Equal(t, batchDelay, time.Since(startedAt), "the next request tries no datagram")
	})
}

// The issuer never gets the request, so only the time shows that it is not in the queue.
func TestCallerWithAShortTimeoutReachesTLS(t *testing.T) {
	for _, timeout := range []time.Duration{3 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			issuer := startStubIssuer(t, identity.PrivateKey{}, func(packet *datagramtest.Packet) (time.Duration, bool) { return 0, packet.Content[0] != typeRequest })
			pool, transportName := NewPool(issuer.dial), ""
			defer pool.Close()
			for deadline := time.Now().Add(40 * time.Second); transportName == "" && time.Now().Before(deadline); synctest.Wait() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				transportName, _ = issuer.requestTicket(ctx, pool, "issuer:1", "")
				cancel()
			}
			require.Equal(t, "tls", transportName, timeout)
		})
	}
}

func TestWatchlistIsOneRequestByTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := startStubIssuer(t, identity.PrivateKey{}, func(*datagramtest.Packet) (time.Duration, bool) { return 0, true })
		pool := NewPool(issuer.dial)
		defer pool.Close()
		var subscriptions sync.WaitGroup
		for range 50 {
			subscriptions.Go(func() {
				transportName, err := issuer.requestTicket(t.Context(), pool, "issuer:1", "")
				assert.NoError(t, err)
				assert.Equal(t, "tls", transportName)
			})
			time.Sleep(batchDelay / 2)
		}
		subscriptions.Wait()
		require.EqualValues(t, 1, issuer.tlsRequestCount.Load())
	})
}

func TestRefusalOfTLSGetsOneMoreHello(t *testing.T) {
	for _, lostHelloCount := range []int32{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			var helloCount atomic.Int32
			issuer := startStubIssuer(t, identity.PrivateKey{}, func(*datagramtest.Packet) (time.Duration, bool) { return 0, helloCount.Add(1) > lostHelloCount })
			pool := NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
				if network == "tcp" {
					return nil, &overload.BusyError{RetryDelay: time.Minute}
				}
				return issuer.dial(ctx, network, address)
			})
			transportName, err := issuer.requestTicket(t.Context(), pool, "issuer:1", "")
			if lostHelloCount == 1 {
				require.Equal(t, "datagram", transportName)
			} else {
				require.Equal(t, &overload.BusyError{RetryDelay: time.Minute}, overload.FindRefusal(err))
				require.Equal(t, lostHelloCount, helloCount.Load())
			}
		})
	}
}

func TestSlowPathWithoutDatagramsJoinsSoonAfterASilentIssuer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, startedAt := startStubIssuer(t, identity.PrivateKey{}, nil), time.Now()
		pool := NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
			if network == "udp" {
				return nil, errors.ErrUnsupported
			} else if err := retry.Sleep(ctx, map[bool]time.Duration{true: time.Hour, false: 2 * time.Second}[address == "issuer:0"]); err != nil {
				return nil, err
			}
			return issuer.dial(ctx, network, address)
		})
		defer pool.Close()
		for index := range 4 {
			_, err := issuer.requestTicket(t.Context(), pool, fmt.Sprint("issuer:", index), "")
			require.Equal(t, index == 3, err == nil, err)
		}
		require.Equal(t, 4*batchDelay+3*requestTimeout+2*time.Second, time.Since(startedAt))
	})
}

// limitedLink is one direction of a link that carries a packet in each packetTime, and queues them for maxDelay.
type limitedLink struct {
	packetTime, maxDelay time.Duration
	mutex                sync.Mutex
	idleAt               time.Time
}

func (l *limitedLink) sendPacket() (delay time.Duration, passes bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if delay = max(time.Until(l.idleAt), 0) + l.packetTime; delay <= l.maxDelay {
		l.idleAt = time.Now().Add(delay)
	}
	return delay, delay <= l.maxDelay
}

// dialInVain loads the links as an unanswered dial does: a SYN each second, which draws a SYN-ACK, which draws a reset.
func dialInVain(ctx context.Context, inbound, outbound *limitedLink) error {
	for err := ctx.Err(); err == nil; err = retry.Sleep(ctx, time.Second) {
		if delay, passes := inbound.sendPacket(); passes {
			time.AfterFunc(delay, func() {
				if delay, passes := outbound.sendPacket(); passes {
					time.AfterFunc(delay, func() { inbound.sendPacket() })
				}
			})
		}
	}
	return ctx.Err()
}

// The link needs 20 s for the crowd's answers. No TLS connection succeeds here, which only adds to the load.
func TestCrowdJoinsByDatagramThroughASaturatedLink(t *testing.T) {
	const deviceCount, packetTime = 333, 20 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The race detector crashes when threads run a bubble's timers in parallel.
	for _, issuerCount := range []int{1, 10} {
		for _, maxDelay := range []time.Duration{200 * time.Millisecond, 4 * time.Second, 10 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				inbound, outbound := &limitedLink{packetTime: packetTime, maxDelay: maxDelay}, &limitedLink{packetTime: packetTime, maxDelay: maxDelay}
				issuer := startStubIssuer(t, identity.PrivateKey{}, func(packet *datagramtest.Packet) (time.Duration, bool) {
					return map[bool]*limitedLink{true: inbound, false: outbound}[packet.IsInbound].sendPacket()
				})
				ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
				defer cancel()
				var devices sync.WaitGroup
				var joinedCount atomic.Int32
				for range deviceCount {
					pool := NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
						if network == "tcp" {
							return nil, dialInVain(ctx, inbound, outbound)
						}
						return issuer.dial(ctx, network, address)
					})
					devices.Go(func() {
						for attempt := 0; ctx.Err() == nil; attempt++ {
							if _, err := issuer.requestTicket(ctx, pool, fmt.Sprint("issuer:", attempt%issuerCount), ""); err == nil {
								joinedCount.Add(1)
								return
							}
						}
					})
				}
				devices.Wait()
				require.EqualValues(t, deviceCount, joinedCount.Load(), "issuerCount %d, maxDelay %s", issuerCount, maxDelay)
			})
		}
	}
}
