package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/daemoncalls"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
)

type idleMemberWatch struct{}

func (idleMemberWatch) HandleUpdate(*apiv1.WatchUpdate, bool) {}

func (idleMemberWatch) Close() {}

// Rounds count against a relay as soon as the ledger is back, and a relay whose view lags sends no keepalive.
func TestBackoffOfKeepAlivesAndViewsStaysBelowThePresenceInterval(t *testing.T) {
	watchPair := func(ledger *Client, ctx context.Context) error {
		return ledger.WatchPair(ctx, func(func()) (*apiv1.WatchRequest, daemoncalls.MemberWatch) {
			return &apiv1.WatchRequest{}, idleMemberWatch{}
		})
	}
	for name, call := range map[string]func(*Client, context.Context) error{"KeepAlive": (*Client).KeepAlive, "WatchPair": watchPair} {
		synctest.Test(t, func(t *testing.T) {
			initial := &apiv1.Genesis{
				Parameters: genesis.NewParameters(10 * time.Second),
				Members:    []*apiv1.LedgerMember{{Id: 1, NodeKey: GenerateKey().Public().Bytes(), ApiAddress: "127.0.0.1:1"}},
			}
			var dialCount atomic.Int64
			ledger, err := New(Config{Genesis: initial, Dial: func(context.Context, string, string) (net.Conn, error) {
				dialCount.Add(1)
				return nil, errors.New("connection refused")
			}})
			require.NoError(t, err)
			defer ledger.Close()

			const intervalCount = 30
			ctx, cancel := context.WithTimeout(t.Context(), intervalCount*genesis.GetPresenceInterval(initial.Parameters))
			defer cancel()
			require.ErrorIs(t, call(ledger, ctx), ErrUnavailable)
			require.InDelta(t, 4*intervalCount, dialCount.Load(), intervalCount, name)
		})
	}
}

func TestKeepAlivePassesASilentMinorityWithinTheGrace(t *testing.T) {
	for _, epochLength := range []time.Duration{20 * time.Second, 2 * time.Minute, 10 * time.Minute} {
		for _, nodeCount := range []int{3, 5, 7} {
			synctest.Test(t, func(t *testing.T) {
				initial := &apiv1.Genesis{Parameters: genesis.NewParameters(epochLength)}
				for index := range nodeCount {
					initial.Members = append(initial.Members,
						&apiv1.LedgerMember{Id: uint64(index + 1), NodeKey: GenerateKey().Public().Bytes(), ApiAddress: fmt.Sprint("127.0.0.1:", index+1)})
				}
				var reachedCount atomic.Int64
				ledger, err := New(Config{Genesis: initial, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
					reachedCount.Add(1)
					<-ctx.Done()
					return nil, ctx.Err()
				}})
				require.NoError(t, err)
				defer ledger.Close()

				// The last recorded keepalive can be two intervals old, because a node acknowledges one before it reports it.
				ctx, cancel := context.WithTimeout(t.Context(), genesis.GetPresenceGrace(initial.Parameters)-2*genesis.GetPresenceInterval(initial.Parameters))
				defer cancel()
				require.ErrorIs(t, ledger.KeepAlive(ctx), ErrUnavailable)
				require.Greater(t, int(reachedCount.Load()), nodeCount/2, "%d nodes, epochs of %v", nodeCount, epochLength)
				require.GreaterOrEqual(t, ledger.nodes.failoverCount, nodeCount/2, "%d nodes, epochs of %v", nodeCount, epochLength)
			})
		}
	}
}
