package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// newIsolatedConfig describes node 1 of 3, without a network.
func newIsolatedConfig(t *testing.T) Config {
	return Config{
		Genesis: machinetest.NewGenesis(3, 20*time.Second), Key: machinetest.DeriveKey("member", 1), DataDirectory: t.TempDir(),
		APIListener: newIdleListener(), PeerListener: newIdleListener(), Logger: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("the test has no network")
		},
	}
}

// The node has just started on a state that is an hour old, and passes every barrier, as a lying leader would let it.
func TestOneMembersClockMakesNoOldStateRenewALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newIsolatedConfig(t)
		config.Now = func() time.Time { return machinetest.StartTime.Add(time.Hour).Time() }
		require.NoError(t, runService(config, func(api *service, _ *server) error {
			api.quorum.setContact(true)
			queryAfterOldClock := func(memberIDs ...protocol.ReplicaID) error {
				payload, err := (&apiv1.MemberReport{ClockMs: int64(machinetest.StartTime)}).MarshalVT()
				require.NoError(t, err)
				for _, id := range memberIDs {
					api.rounds.receiveReport(peerReport{from: id, payload: payload})
				}
				_, err = api.rounds.step(api.replica, api.ledger.summary.Load(), false)
				require.NoError(t, err)
				_, err = api.GetRunLogs(context.WithValue(t.Context(), barrierContextKey{}, func() error { return nil }), &apiv1.GetRunLogsRequest{})
				return err
			}
			require.ErrorContains(t, queryAfterOldClock(2), "the call needs")
			require.NoError(t, queryAfterOldClock(2, 3), "two members outvote the node's clock")
			return nil
		}))
	})
}
