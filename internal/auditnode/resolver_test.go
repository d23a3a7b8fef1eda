package auditnode

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/transport"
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
		require.ErrorIs(t, tested.dialEndpoint(t.Context(), sample.Target), expected)
		require.Equal(t, address != "127.0.0.1:1", sample.LacksRoute)
	}
	t.Run("no answer", func(t *testing.T) { checkAddress(t, "relay.test:1", errNoRoute) })
	close(failQueries)
	t.Run("refused query", func(t *testing.T) { checkAddress(t, "relay.test:1", errNoRoute) })
	t.Run("IP address", func(t *testing.T) { checkAddress(t, "127.0.0.1:1", errUnreachable) })
	net.DefaultResolver.PreferGo, net.DefaultResolver.Dial = false, nil
}
