package auditnode

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

func TestResolverFailureCountsAsAMissingRoute(t *testing.T) {
	// The resolver's queries reach no socket. They fail once failQueries is closed.
	failQueries := make(chan struct{})
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		<-failQueries
		return nil, syscall.ECONNREFUSED
	}
	tested := newTestAuditor(transport.DialAllAddresses(func(context.Context, string, string) (net.Conn, error) {
		return nil, newDialError(syscall.ECONNREFUSED)
	}))
	addLedger(t, tested)
	checkAddress := func(t *testing.T, address string, expected error) {
		sample := newPeerSample()
		sample.Target.Address = address
		tested.runSample(t.Context(), time.Now(), sample, nil)
		require.ErrorIs(t, tested.dialRelay(t.Context(), &apiv1.Relay{NodeKey: sample.Target.NodeKey, Address: sample.Target.Address}), expected)
		require.Equal(t, address != "127.0.0.1:1", sample.LacksRoute)
	}
	t.Run("no answer", func(t *testing.T) { checkAddress(t, "relay.test:1", errNoRoute) })
	close(failQueries)
	t.Run("refused query", func(t *testing.T) { checkAddress(t, "relay.test:1", errNoRoute) })
	t.Run("IP address", func(t *testing.T) { checkAddress(t, "127.0.0.1:1", errUnreachable) })
	net.DefaultResolver.PreferGo, net.DefaultResolver.Dial = false, nil
}

func TestSlowReportOfAMissingRouteCountsAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // The monitor's goroutine must end.
		tested, sample := newTestAuditor(func(ctx context.Context, _, _ string) (net.Conn, error) {
			select {
			case <-time.After(2 * time.Second):
				return nil, transport.ErrProxyLacksRoute
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}), newPeerSample()
		addLedger(t, tested)
		tested.runSample(t.Context(), time.Now(), sample, nil)
		require.True(t, sample.LacksRoute)
	})
}
