package issuerclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// callConcurrently makes 100 calls whose answer takes latency, and returns their first error.
func callConcurrently(t *testing.T, latency time.Duration) error {
	pool := NewPool(nil)
	pool.getConnection(Issuer{Address: "issuer.invalid:1"}).isAnswering.Store(true)
	var startedCount atomic.Int32
	var calls errgroup.Group
	for range 100 {
		calls.Go(func() error {
			_, err := Call(t.Context(), pool, Issuer{Address: "issuer.invalid:1"}, func(_ apiv1connect.IssuerServiceClient, ctx context.Context, request *int) (*int, error) {
				startedCount.Add(1)
				return request, retry.Sleep(ctx, latency)
			}, nil)
			return err
		})
	}
	synctest.Wait()
	require.EqualValues(t, maxRequestsInFlight, startedCount.Load())
	return calls.Wait()
}

func TestCallsWaitOutsideTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, callConcurrently(t, requestTimeout/2)) })
}

func TestDeadIssuerCostsAllWaitingCallsOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		require.ErrorIs(t, callConcurrently(t, time.Hour), context.DeadlineExceeded)
		require.Equal(t, requestTimeout, time.Since(startedAt))
	})
}

func TestTrustAcceptsOnlyThePinnedKeyOrACurrentEndorsement(t *testing.T) {
	sponsorKey, serviceKey, otherKey := identity.GenerateKey(), identity.GenerateKey(), identity.GenerateKey()
	verify := func(issuerKey, endorser, endorsed identity.PrivateKey, serial uint64) error {
		certificate, err := transport.NewCertificate(issuerKey, NewEndorsementURI(ticket.EndorseServiceKey(endorser, protocol.NetworkID{}, endorsed.Public(), serial)))
		require.NoError(t, err)
		parsed, err := x509.ParseCertificate(certificate.Certificate[0])
		require.NoError(t, err)
		trust := Trust{ServiceKey: serviceKey.Public(), SponsorKey: sponsorKey.Public(), MinSerial: 5}
		return trust.verifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{parsed}})
	}
	require.NoError(t, verify(serviceKey, otherKey, otherKey, 0))
	require.NoError(t, verify(otherKey, sponsorKey, otherKey, 6))
	require.ErrorIs(t, verify(otherKey, sponsorKey, otherKey, 4), ErrUntrusted, "a replaced key")
	require.ErrorIs(t, verify(otherKey, otherKey, otherKey, 6), ErrUntrusted, "a self-endorsed key")
	require.ErrorIs(t, verify(otherKey, sponsorKey, serviceKey, 6), ErrUntrusted, "a copied endorsement")
}

// callIssuer returns the result of a call that ends with answer, and whether it was sent.
func callIssuer(t *testing.T, pool *Pool, issuer Issuer, answer error) (isSent bool, err error) {
	_, err = Call(t.Context(), pool, issuer, func(apiv1connect.IssuerServiceClient, context.Context, *int) (*int, error) {
		isSent = true
		return nil, answer
	}, nil)
	return isSent, err
}

func TestRetryDelayHoldsAllJoinsOfTheSponsorAndNoRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(nil)
		_, _ = callIssuer(t, pool, Issuer{Address: "first:1"}, &overload.BusyError{RetryDelay: 30 * time.Second})
		time.Sleep(29 * time.Second)
		isSent, err := callIssuer(t, pool, Issuer{Address: "second:1"}, nil)
		require.False(t, isSent)
		require.Equal(t, time.Second, overload.FindRefusal(err).RetryDelay)
		for _, other := range []Issuer{{Address: "first:1", IsRenewal: true}, {Address: "other:1", Trust: Trust{ServiceKey: identity.PublicKey{1}}}} {
			isSent, _ = callIssuer(t, pool, other, nil)
			require.True(t, isSent)
		}
		time.Sleep(time.Second)
		isSent, _ = callIssuer(t, pool, Issuer{Address: "second:1"}, nil)
		require.True(t, isSent)
	})
}

func TestOnlyUnansweredRequestsSpendTheRetryBudget(t *testing.T) {
	for answer, expectedDuration := range map[error]time.Duration{nil: 0, net.ErrClosed: (40 - retryBurst) * retryInterval} {
		synctest.Test(t, func(t *testing.T) {
			pool, startedAt := NewPool(nil), time.Now()
			for index := range 40 {
				isSent, _ := callIssuer(t, pool, Issuer{Address: fmt.Sprint("issuer:", index)}, answer)
				require.True(t, isSent)
			}
			require.Equal(t, expectedDuration, time.Since(startedAt))
		})
	}
}

func TestQueueNoticeExtendsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, startedAt := newIssuerConnection(Issuer{Address: "issuer:1"}, nil, nil), time.Now()
		ctx, cancel := connection.withTimeout(t.Context())
		defer cancel()
		connection.queuedUntil.Store(new(startedAt.Add(18 * time.Second)))
		<-ctx.Done()
		require.Equal(t, 18*time.Second+requestTimeout, time.Since(startedAt))
	})
}

func TestSilentIssuerLosesItsRankBeforeItsTimeout(t *testing.T) {
	for timeout, expected := range map[time.Duration]string{minSilentDuration / 2: "silent:1", requestTimeout / 2: "other:1"} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(nil)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			for _, address := range []string{"silent:1", "other:1"} { // The second has no time left, and so no failure.
				_, err := Call(ctx, pool, Issuer{Address: address}, func(_ apiv1connect.IssuerServiceClient, ctx context.Context, _ *int) (*int, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				}, nil)
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}
			require.Equal(t, expected, pool.rankAddresses([]string{"silent:1", "other:1"}, "other:1")[0])
		})
	}
}

func TestDeferredAddressPrecedesOnlyTheFailedOnes(t *testing.T) {
	pool := NewPool(nil)
	pool.failureTimes.Add("failed:1", time.Now())
	for _, expected := range [][]string{{"a:1", "b:1", "failed:1"}, {"b:1", "a:1", "failed:1"}} {
		require.Equal(t, expected, pool.rankAddresses([]string{"failed:1", "a:1", "b:1"}, expected[1]))
	}
}
