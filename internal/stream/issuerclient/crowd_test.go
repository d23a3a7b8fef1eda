package issuerclient

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// joinUntilAnswered tries issuerCount issuers in turn, with a subscription's longest delay after each pass.
func joinUntilAnswered(ctx context.Context, pool *Pool, issuerCount int, send func(context.Context) error) error {
	for {
		for index := range issuerCount {
			if _, err := Call(ctx, pool, Issuer{Address: fmt.Sprint("issuer:", index)}, func(_ apiv1connect.IssuerServiceClient, ctx context.Context, request *int) (*int, error) {
				return request, send(ctx)
			}, nil); err == nil {
				return nil
			}
		}
		if err := retry.Sleep(ctx, retry.AddJitter(5*time.Second)); err != nil {
			return err
		}
	}
}

// The link queues 10 s of requests, and also carries those whose caller has left, so a full link answers nobody in time.
func TestCrowdThatSaturatesTheIssuersLinkJoins(t *testing.T) {
	const deviceCount, requestTime, maxQueueTime = 600, 100 * time.Millisecond, 10 * time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The race detector crashes when threads run a bubble's timers in parallel.
	for _, issuerCount := range []int{1, 10} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var idleAt time.Time
			send := func(ctx context.Context) error {
				mutex.Lock()
				delay := max(time.Until(idleAt), 0) + requestTime
				if delay <= maxQueueTime {
					idleAt = time.Now().Add(delay)
				}
				mutex.Unlock()
				return retry.Sleep(ctx, delay)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*deviceCount*requestTime)
			defer cancel()
			startedAt := time.Now()
			var devices sync.WaitGroup
			var joinedCount atomic.Int32
			for range deviceCount {
				devices.Go(func() {
					if joinUntilAnswered(ctx, NewPool(nil), issuerCount, send) == nil {
						joinedCount.Add(1)
					}
				})
			}
			devices.Wait()
			require.EqualValues(t, deviceCount, joinedCount.Load(), "issuerCount %d", issuerCount)
			var err error
			if share := float64(deviceCount*requestTime) / float64(time.Since(startedAt)); share < 0.9 {
				err = fmt.Errorf("the crowd joined at %.0f%% of the link's rate, expected 90%%", 100*share)
			}
			expectedfailure.Require(t, "sudden-crowd-stalls-joins", err, "the crowd joined at")
		})
	}
}

func TestJoinFollowsASilentOutageWithinItsLength(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 20 * time.Second, time.Minute, time.Hour} {
		for range 20 {
			synctest.Test(t, func(t *testing.T) {
				endsAt := time.Now().Add(outage)
				require.NoError(t, joinUntilAnswered(t.Context(), NewPool(nil), 3, func(ctx context.Context) error {
					if time.Now().Before(endsAt) {
						<-ctx.Done()
					}
					return ctx.Err()
				}))
				require.LessOrEqual(t, time.Since(endsAt), requestTimeout+max(min(outage, 2*time.Minute), 7*time.Second))
			})
		}
	}
}

func TestRefusedAttemptsBecomeRareAndFindTheOneIssuerThatReturns(t *testing.T) {
	for _, issuerCount := range []int{1, 10} {
		for _, outage := range []time.Duration{10 * time.Second, 2 * time.Minute, 10 * time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				endsAt, attemptCount := time.Now().Add(outage), 0
				require.NoError(t, joinUntilAnswered(t.Context(), NewPool(nil), issuerCount, func(context.Context) error {
					if attemptCount++; time.Now().Before(endsAt) || attemptCount%issuerCount != 0 {
						return syscall.ECONNREFUSED
					}
					return nil
				}))
				passDuration := time.Duration(issuerCount) * retryInterval
				require.LessOrEqual(t, time.Since(endsAt), passDuration+max(min(outage/4, 2*time.Minute), 7*time.Second))
				require.Less(t, attemptCount/issuerCount, 30+int(outage/(45*time.Second)), "passes in %s", outage)
			})
		}
	}
}

func TestEachSilentIssuerDelaysAJoinByOneTimeout(t *testing.T) {
	for silentCount := range 10 {
		synctest.Test(t, func(t *testing.T) {
			startedAt, attemptCount := time.Now(), 0
			require.NoError(t, joinUntilAnswered(t.Context(), NewPool(nil), 10, func(ctx context.Context) error {
				if attemptCount++; attemptCount <= silentCount {
					<-ctx.Done()
				}
				return ctx.Err()
			}))
			require.Equal(t, time.Duration(silentCount)*requestTimeout, time.Since(startedAt))
		})
	}
}
